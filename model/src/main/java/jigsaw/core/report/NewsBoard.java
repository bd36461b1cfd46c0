package jigsaw.core.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongPredicate;

/**
 * The news that a shard's leader has published, which each reader takes from where it has got to.
 * The leader's loop owns it.
 */
public final class NewsBoard {
  private static final class Posting {
    final PlaceNews news = new PlaceNews();
    long urgentVersion;
  }

  /** By {@link HotPlaces#key}, the last to have changed at the end. */
  private final SequencedMap<Long, Posting> postings = new LinkedHashMap<>();

  private long version;

  /** It rises with all that is added, also across {@link #clear}. */
  public long version() {
    return version;
  }

  /** The caller may drop what has lapsed from it. */
  public PlaceNews of(long place) {
    Posting posting = postings.get(place);
    return posting == null ? new PlaceNews() : posting.news;
  }

  public void post(NewsUpdate update) {
    Posting posting = Objects.requireNonNullElseGet(postings.get(update.place()), Posting::new);
    if (posting.news.merge(update.news(), version + 1)) {
      version++;
      posting.urgentVersion = update.urgent() ? version : posting.urgentVersion;
      postings.putLast(update.place(), posting);
    }
  }

  /** What has been added since that version, of the wanted places. The newest comes first. */
  public List<NewsUpdate> since(long earlier, LongPredicate wanted) {
    List<NewsUpdate> updates = new ArrayList<>();
    for (Map.Entry<Long, Posting> entry : postings.reversed().entrySet()) {
      Posting posting = entry.getValue();
      if (posting.news.version() <= earlier) {
        break;
      } else if (wanted.test(entry.getKey())) {
        boolean urgent = posting.urgentVersion > earlier;
        updates.add(new NewsUpdate(entry.getKey(), urgent, posting.news.since(earlier)));
      }
    }
    return updates;
  }

  public void keepOnly(LongPredicate wanted) {
    postings.keySet().removeIf(place -> !wanted.test(place));
  }

  public void clear() {
    postings.clear();
  }
}
