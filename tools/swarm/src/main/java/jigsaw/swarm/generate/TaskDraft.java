package jigsaw.swarm.generate;

import java.util.List;
import java.util.SplittableRandom;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.WorkArea;
import org.jspecify.annotations.Nullable;

/**
 * A split task before agents are found for it.
 *
 * @param roles one for each agent; the last brings the last piece
 * @param claim takes the place for the task
 */
record TaskDraft(int place, String variant, List<Role> roles, Runnable claim) {
  /** One agent's part. */
  interface Role {
    /** What this agent would have to do, or null if it lacks the equipment. */
    @Nullable Assignment assignmentFor(PlannedAgent member);
  }

  /**
   * What is asked for.
   *
   * @param task the number that the task will have
   * @param atMs the time of its last piece
   * @param earliestMs the earliest time for a piece, if the task is free to choose
   */
  record Order(int task, boolean attack, long atMs, long earliestMs) {}

  /** Drafts the tasks against one rule. */
  interface Drafter {
    /** A task at a random place of the area, or null if that place is not free. */
    @Nullable TaskDraft draft(WorkArea area, Order order, SplittableRandom random);
  }
}
