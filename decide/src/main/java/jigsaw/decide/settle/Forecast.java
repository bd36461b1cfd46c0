package jigsaw.decide.settle;

import java.util.List;
import jigsaw.core.report.Demands;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.PlaceState;

/**
 * What some facts would do to a place in the present windows, if they were merged. It is no
 * verdict.
 *
 * @param demand what the place would {@linkplain Outlook#demand demand}
 * @param findings of the windows that they would break
 */
public record Forecast(long demand, List<PlaceState.Finding> findings) {
  public static final Forecast NOTHING = new Forecast(Demands.NO_DEMAND, List.of());
}
