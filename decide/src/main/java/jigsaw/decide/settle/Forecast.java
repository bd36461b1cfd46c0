package jigsaw.decide.settle;

import java.util.List;
import jigsaw.core.rule.PlaceState;

/**
 * What some facts would do to a place in the present windows, if they were merged. It is no
 * verdict.
 *
 * @param hot whether the place would be near its limit
 * @param findings of the windows that they would break
 */
public record Forecast(boolean hot, List<PlaceState.Finding> findings) {
  public static final Forecast NOTHING = new Forecast(false, List.of());
}
