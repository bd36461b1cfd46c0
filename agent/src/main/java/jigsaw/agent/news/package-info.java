/** What an agent knows of the places around it, so that it can refuse to break a rule. */
package jigsaw.agent.news;
