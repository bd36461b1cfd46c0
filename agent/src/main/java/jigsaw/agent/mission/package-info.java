/** What an agent knows of its mission: its rules, and what they let the robot do. */
package jigsaw.agent.mission;
