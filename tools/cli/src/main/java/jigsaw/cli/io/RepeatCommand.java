package jigsaw.cli.io;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/**
 * The command that gives an order again, should a restore lose it. It states what the first one
 * left to the moment: its times, and where agents resume.
 */
public final class RepeatCommand {
  /** Says that the order which is repeated made a plan. */
  static final String PLANNED = "--planned";

  /** Other orders mean the same at any time, and their options may hold secrets. */
  private static final Set<String> DATED = Set.of("mission", "permit", "agent", "key", "gateway");

  private static final Pattern APPLIES =
      Pattern.compile(
          "(?m)^\\s*(?:[^:\\n]+: )?(?:version \\d+|plan \\d+,|- agent .*: (?:lost|retired)|- permit .*: ended) from (\\S+)$");
  private static final Pattern PLANS = Pattern.compile("(?m)^\\s*(?:[^:\\n]+: )?plan \\d+, from ");
  private static final Pattern RESUMED =
      Pattern.compile(
          "(?m)^\\s*(?:[^:\\n]+: )?\\+ agent (.*): resumed from \\S+, within \\S+ m of (\\S+), (\\S+)$");

  /** An option that one command's repeat takes from what the order changed. */
  private record Echo(String command, String option, Pattern change) {}

  private static final List<Echo> ECHOES =
      List.of(
          new Echo("cancel", "--same-as", Pattern.compile("- plan \\d+, from (\\S+)")),
          new Echo("cancel", "--digest", Pattern.compile("= its digest was (\\S+)")),
          new Echo("rotate", "--until", Pattern.compile("(?m)the old one works until (\\S+)$")));

  private final Map<String, String> times = new HashMap<>();
  private final Map<String, String> added = new LinkedHashMap<>();

  /** Notes the instant that an option's text stood for. */
  void fix(String option, String time) {
    times.put(option, time);
  }

  /** Adds an option, unless it was typed. */
  void add(String option, String value) {
    added.put(option, value);
  }

  /** One line for a shell; or, for a resume, one for each base. */
  List<String> linesFor(CommandSpec command, String changes) {
    if (command.parent() == null || !DATED.contains(command.parent().name())) {
      return List.of();
    }
    List<String> options = new ArrayList<>();
    command
        .options()
        .forEach(
            option -> {
              String name = option.longestName();
              typed(option)
                  .forEach(
                      text ->
                          options.add(
                              option.arity().max() == 0
                                  ? name
                                  : name + "=" + times.getOrDefault(name, text)));
            });
    Stream.of("--as-of", "--from")
        .flatMap(name -> Stream.ofNullable(command.findOption(name)))
        .findFirst()
        .filter(option -> option.originalStringValues().isEmpty())
        .ifPresent(
            option ->
                timeIn(changes).ifPresent(time -> options.add(option.longestName() + "=" + time)));
    for (Echo echo : ECHOES) {
      if (echo.command.equals(command.name())
          && typed(command.findOption(echo.option)).findAny().isEmpty()) {
        echo.change
            .matcher(changes)
            .results()
            .limit(1)
            .forEach(found -> options.add(echo.option + "=" + found.group(1)));
      }
    }
    if (makesPlan(changes) && !options.contains(PLANNED)) {
      options.add(PLANNED);
    }
    added.entrySet().stream()
        .map(Object::toString)
        .filter(option -> !options.contains(option))
        .forEach(options::add);
    Map<String, List<String>> bases = agentsByBase(changes);
    if (bases.isEmpty()) {
      return List.of(
          line(
              command,
              options,
              command.positionalParameters().stream().flatMap(RepeatCommand::typed).toList()));
    }
    options.removeIf(option -> option.startsWith("--at=") || option.startsWith("--squad="));
    return bases.entrySet().stream()
        .map(
            base ->
                line(
                    command,
                    Stream.concat(options.stream(), Stream.of(base.getKey())).toList(),
                    base.getValue()))
        .toList();
  }

  static boolean makesPlan(String changes) {
    return PLANS.matcher(changes).find();
  }

  private static Stream<String> typed(ArgSpec argument) {
    return argument.originalStringValues().stream();
  }

  /** Plans that the order took in come before its own lines. */
  private static Optional<String> timeIn(String changes) {
    return APPLIES
        .matcher(changes)
        .results()
        .map(found -> found.group(1))
        .reduce((_, last) -> last);
  }

  private static Map<String, List<String>> agentsByBase(String changes) {
    return RESUMED
        .matcher(changes)
        .results()
        .collect(
            Collectors.groupingBy(
                found -> "--at=" + found.group(2) + "," + found.group(3),
                LinkedHashMap::new,
                Collectors.mapping((MatchResult found) -> found.group(1), Collectors.toList())));
  }

  private static String line(CommandSpec command, List<String> options, List<String> parameters) {
    return Stream.of(options, parameters.isEmpty() ? List.<String>of() : List.of("--"), parameters)
        .flatMap(List::stream)
        .map(RepeatCommand::quoted)
        .collect(Collectors.joining(" ", command.qualifiedName() + " ", ""));
  }

  /** The word as a shell takes it. */
  public static String quoted(String word) {
    return word.matches("[\\w@%+=:,./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
