package jigsaw.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import jigsaw.cli.agent.AgentCommand;
import jigsaw.cli.agent.GatewayCommand;
import jigsaw.cli.agent.KeyCommand;
import jigsaw.cli.agent.RelayCommand;
import jigsaw.cli.cluster.AccessCommand;
import jigsaw.cli.cluster.ClusterCommand;
import jigsaw.cli.cluster.NodeCommand;
import jigsaw.cli.cluster.RetentionCommand;
import jigsaw.cli.doctor.DoctorCommand;
import jigsaw.cli.io.Output;
import jigsaw.cli.load.BenchCommand;
import jigsaw.cli.load.DemoCommand;
import jigsaw.cli.load.GenerateCommand;
import jigsaw.cli.load.SharesCommand;
import jigsaw.cli.load.SwarmCommand;
import jigsaw.cli.mission.CheckCommand;
import jigsaw.cli.mission.ImportCommand;
import jigsaw.cli.mission.InitCommand;
import jigsaw.cli.mission.MissionCommand;
import jigsaw.cli.mission.PermitCommand;
import jigsaw.cli.shift.AcknowledgeCommand;
import jigsaw.cli.shift.AlertsCommand;
import jigsaw.cli.shift.AuditCommand;
import jigsaw.cli.shift.EvidenceCommand;
import jigsaw.cli.shift.ExplainCommand;
import jigsaw.cli.shift.IncidentsCommand;
import jigsaw.cli.shift.ProveCommand;
import jigsaw.cli.shift.ReportCommand;
import jigsaw.cli.shift.StatusCommand;
import jigsaw.cli.shift.VerdictsCommand;
import jigsaw.cli.shift.VerifyCommand;
import jigsaw.cli.shift.WarningsCommand;
import jigsaw.cli.shift.WatchCommand;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.core.bytes.Release;
import jigsaw.files.text.InputException;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code jigsaw} command. Data goes to standard output, all else to standard error. */
@Command(
    name = "jigsaw",
    description = "Finds rules that a fleet breaks together, though no agent breaks them alone.",
    version = "jigsaw " + Release.NAME,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public final class Main {
  /** In the order in which help lists them within their {@link HelpGroups}. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          InitCommand.class,
          ImportCommand.class,
          CheckCommand.class,
          GenerateCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          DoctorCommand.class,
          BenchCommand.class,
          SharesCommand.class,
          SwarmCommand.class,
          WatchCommand.class,
          VerdictsCommand.class,
          EvidenceCommand.class,
          StatusCommand.class,
          ExplainCommand.class,
          ReportCommand.class,
          IncidentsCommand.class,
          WarningsCommand.class,
          AcknowledgeCommand.class,
          AlertsCommand.class,
          ProveCommand.class,
          VerifyCommand.class,
          MissionCommand.class,
          PermitCommand.class,
          AgentCommand.class,
          RelayCommand.class,
          GatewayCommand.class,
          KeyCommand.class,
          AccessCommand.class,
          AuditCommand.class,
          RetentionCommand.class);

  /** These describe the others. */
  private static final List<Class<?>> GUIDES =
      List.of(AutoComplete.GenerateCompletion.class, HelpCommand.class);

  private static final int BAD_INPUT = 2;
  private static final int UNREACHABLE = 4;

  /** Apart from 1 and 3, which are answers of {@code check}. */
  private static final int INTERNAL_ERROR = 70;

  private Main() {}

  public static void main(String[] args) {
    // The files and messages are in English, and their numbers are read back.
    Locale.setDefault(Locale.ROOT);
    // Java has already put this in place of each byte that the locale could not decode.
    if (Stream.concat(Stream.of(args), Stream.of(System.getProperty("user.dir")))
        .anyMatch(text -> text.indexOf('\uFFFD') >= 0)) {
      System.err.println(
          "jigsaw: an argument or the working folder's name is not text in this locale's encoding, "
              + System.getProperty("native.encoding")
              + "; set LC_ALL to an installed UTF-8 locale, such as C.UTF-8");
      System.exit(BAD_INPUT);
    }
    if (Stream.of(args).anyMatch(arg -> arg.startsWith("--cluster"))) {
      Preloading.start();
    }
    CommandLine command = commandLine(args.length == 0 ? "" : args[0]);
    // Left to Java, an Error such as a full heap would end it with 1, which means Violation.
    Thread.currentThread()
        .setUncaughtExceptionHandler((_, failure) -> System.exit(report(failure, command)));
    System.exit(command.execute(args));
  }

  /** Building every command is slow, so one that is named is built alone. */
  static CommandLine commandLine(String firstArgument) {
    CommandLine command = new CommandLine(new Main());
    HelpGroups.addTo(command);
    COMMANDS.stream()
        .filter(one -> one.getAnnotation(Command.class).name().equals(firstArgument))
        .findFirst()
        .map(Stream::<Class<?>>of)
        .orElseGet(() -> Stream.concat(COMMANDS.stream(), GUIDES.stream()))
        .forEach(command::addSubcommand);
    // Their TIME may be -1h.
    Stream.of("explain", "prove")
        .map(command.getSubcommands()::get)
        .filter(Objects::nonNull)
        .forEach(timed -> timed.setUnmatchedOptionsArePositionalParams(true));
    return command
        .registerConverter(ZoneId.class, Main::zone)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler((failure, failed, _) -> report(failure, failed));
  }

  private static int report(Throwable failure, CommandLine command) {
    return switch (failure) {
      case Output.ClosedException _ -> 0;
      case InputException _, RefusedException _ -> {
        command.getErr().println(failure.getMessage());
        yield BAD_INPUT;
      }
      case UnreachableException _ -> {
        command.getErr().println(failure.getMessage());
        yield UNREACHABLE;
      }
      case IOException _, UncheckedIOException _ -> {
        command
            .getErr()
            .println("jigsaw: " + Objects.requireNonNullElse(failure.getMessage(), failure));
        yield BAD_INPUT;
      }
      default -> {
        command.getErr().println("jigsaw: internal error; please report what follows");
        failure.printStackTrace(command.getErr());
        yield INTERNAL_ERROR;
      }
    };
  }

  private static ZoneId zone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException _) {
      throw new CommandLine.TypeConversionException(
          "'"
              + name
              + "' is no time zone; write UTC, a name such as Europe/London, or an offset such as +01:00");
    }
  }
}
