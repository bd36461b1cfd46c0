/** What every part of a stripe works with: its loop, scheduler, counters and store. */
package jigsaw.evidence.context;
