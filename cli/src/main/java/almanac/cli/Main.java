package almanac.cli;

import almanac.cli.demo.DemoCommand;
import almanac.cli.operate.AccessCommands;
import almanac.cli.operate.BackupCommand;
import almanac.cli.operate.ClusterCommands;
import almanac.cli.operate.JoinCommand;
import almanac.cli.operate.LocalCommands;
import almanac.cli.operate.NodeCommand;
import almanac.cli.operate.RecoverCommand;
import almanac.cli.operate.StatusCommands;
import almanac.cli.operate.TopCommand;
import almanac.cli.table.ApplyCommand;
import almanac.cli.table.EditCommands;
import almanac.cli.table.EnrichCommand;
import almanac.cli.table.ExportCommand;
import almanac.cli.table.GetCommand;
import almanac.cli.table.HeldEditCommands;
import almanac.cli.table.HistoryCommands;
import almanac.cli.table.TableCommands;
import almanac.cli.terminal.Arguments;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.cli.terminal.StandardOutput;
import almanac.cli.terminal.Text;
import almanac.cli.upload.SyncCommand;
import almanac.cli.upload.UploadCommand;
import almanac.cli.upload.UploadsCommands;
import almanac.client.Almanac;
import almanac.client.OutcomeUnknownException;
import almanac.server.net.Addresses;
import almanac.server.net.Versions;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;
import tools.jackson.databind.json.JsonMapper;

/** The {@code almanac} command: the list of its subcommands, and how any of them reports a failure. */
@Command(
        name = "almanac",
        description = "Reference tables that take huge uploads and instant edits, and serve fast lookups.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            DemoCommand.class,
            LocalCommands.Up.class,
            LocalCommands.Down.class,
            JoinCommand.class,
            UploadCommand.class,
            SyncCommand.class,
            GetCommand.class,
            EnrichCommand.class,
            EditCommands.Put.class,
            EditCommands.Patch.class,
            EditCommands.Delete.class,
            ApplyCommand.class,
            HeldEditCommands.ListEdits.class,
            HeldEditCommands.Clear.class,
            TableCommands.ListTables.class,
            TableCommands.class,
            StatusCommands.Status.class,
            TopCommand.class,
            HistoryCommands.History.class,
            HistoryCommands.Changes.class,
            ExportCommand.class,
            HistoryCommands.Restore.class,
            HistoryCommands.Undo.class,
            UploadsCommands.class,
            AccessCommands.Tenants.class,
            AccessCommands.Tokens.class,
            StatusCommands.Inspect.class,
            ClusterCommands.class,
            NodeCommand.class,
            BackupCommand.class,
            RecoverCommand.class,
            CommandLine.HelpCommand.class
        },
        footer = {
            "  almanac up",
            "  almanac tenant create acme",
            "  almanac upload acme/prices prices.csv",
            "  almanac patch acme/prices sku-1 price=9.50",
            "  almanac get acme/prices sku-1"
        })
public final class Main implements Runnable {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Show the version.")
    boolean version;

    public static void main(String[] arguments) {
        if (arguments.length > 0 && arguments[0].equals("node")) {
            // Writes may be waiting for this node.
            runAndExit(only(NodeCommand.class), arguments);
            return;
        }
        if (arguments.length == 0 || !arguments[0].equals("upload")) {
            runAndExit(new CommandLine(new Main()), arguments);
            return;
        }
        // An upload should be sending within half a second. Reading every command's options takes half of that, as does
        // each of these. A new client opens no connection.
        Thread.ofPlatform()
                .daemon()
                .start(() -> Almanac.connect("http://localhost", "unused").close());
        Thread.ofPlatform()
                .daemon()
                .start(() ->
                        JsonMapper.shared().readTree(JsonMapper.shared().writeValueAsString(List.of(Map.of("", 0)))));
        runAndExit(only(UploadCommand.class), arguments);
    }

    private static CommandLine only(Class<?> command) {
        return new CommandLine(CommandSpec.create().name("almanac")).addSubcommand(command);
    }

    /** {@code commands} are these, with any that another module adds. */
    public static void runAndExit(CommandLine commands, String[] arguments) {
        StandardOutput.adopt();
        Addresses.shortenJavasCaches();
        boolean json = List.of(arguments).contains(Output.JSON_OPTION);
        commands
                // A key or a value may start with @.
                .setExpandAtFiles(false)
                .registerConverter(Path.class, Arguments::path)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((thrown, _) -> report(usageFailure(thrown), json))
                .setExecutionExceptionHandler((thrown, command, _) -> report(explain(thrown, command), json))
                .setExecutionStrategy(Main::execute);
        addHelp(commands);
        commands.getCommandSpec()
                .version("almanac " + Versions.RELEASE)
                .usageMessage()
                .exitCodeListHeading("%nExit codes:%n")
                .exitCodeList(exitCodes());
        int exit;
        try {
            exit = commands.execute(Arguments.exact(arguments));
        } catch (Failure garbled) {
            exit = report(garbled, json);
        } catch (Error error) {
            // Other threads would keep a sync or a following backup alive, with its work stopped.
            error.printStackTrace();
            exit = Exit.FAILED.code();
        }
        System.exit(afterOutput(exit));
    }

    /** The parser reads a key such as {@code -host1} as a call for help, which would end well having done nothing. */
    private static int execute(ParseResult parsed) {
        for (CommandLine command : parsed.asCommandLineList()) {
            if (command.isUsageHelpRequested()
                    && Collections.disjoint(parsed.originalArgs(), List.of("-h", "--help"))) {
                throw new ParameterException(command, "Unknown option. Put -- before a key that starts with a dash");
            }
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    private static Failure explain(Exception thrown, CommandLine command) throws Exception {
        OptionSpec keyOption = command.getCommandSpec().findOption("--idempotency-key");
        if (keyOption == null && thrown instanceof OutcomeUnknownException unknown) {
            return Failure.withoutKey(unknown);
        }
        Failure failure = Failure.explain(thrown).orElseThrow(() -> thrown);
        return keyOption != null && keyOption.getValue() instanceof String key ? failure.underGivenKey(key) : failure;
    }

    /** {@code System.out} hides a full disk or a closed pipe until it is asked. */
    private static int afterOutput(int exit) {
        if (!System.out.checkError()) {
            return exit;
        }
        System.err.println("almanac: the output could not be written. Check the disk or the pipe that it goes to."
                + (exit == Exit.OK.code() ? " The command itself was carried out." : ""));
        return exit == Exit.OK.code() ? Exit.FAILED.code() : exit;
    }

    @Override
    public void run() {
        spec.commandLine().usage(System.out);
    }

    @Command(
            name = "completion",
            description = "Print a completion script for bash or zsh.",
            footer = "  source <(almanac completion)")
    void completion() {
        System.out.print(AutoComplete.bash(spec.name(), spec.commandLine()));
    }

    private static void addHelp(CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        if (spec.findOption("--help") == null) {
            spec.addOption(OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .description("Show this help.")
                    .build());
        }
        spec.usageMessage().width(110).longOptionsMaxWidth(32).abbreviateSynopsis(true);
        if (spec.usageMessage().footer().length > 0) {
            spec.usageMessage().footerHeading("%nExamples:%n");
        }
        command.getSubcommands().values().forEach(Main::addHelp);
    }

    private static Map<String, String> exitCodes() {
        Map<String, String> codes = new LinkedHashMap<>();
        for (Exit exit : Exit.values()) {
            codes.put(String.valueOf(exit.code()), exit.meaning());
        }
        return codes;
    }

    private static Failure usageFailure(ParameterException thrown) {
        String message = String.valueOf(thrown.getMessage());
        if (thrown instanceof UnmatchedArgumentException unmatched
                && !unmatched.getSuggestions().isEmpty()) {
            message += "\nDid you mean "
                    + unmatched.getSuggestions().stream().limit(3).collect(Collectors.joining(" or ")) + "?";
        }
        // The parser ends a list of files at the first that it can't convert, and keeps quiet about why.
        if (thrown instanceof UnmatchedArgumentException unmatched
                && !unmatched.getUnmatched().isEmpty()
                && thrown.getCommandLine().getCommandSpec().positionalParameters().stream()
                        .anyMatch(
                                parameter -> List.of(parameter.auxiliaryTypes()).contains(Path.class))) {
            try {
                var _ = Arguments.path(unmatched.getUnmatched().getFirst());
            } catch (TypeConversionException wrong) {
                message = "Invalid value for a file: " + wrong.getMessage();
            }
        }
        return new Failure(
                Exit.USAGE,
                message + "\nSee: " + thrown.getCommandLine().getCommandSpec().qualifiedName() + " --help");
    }

    private static int report(Failure failure, boolean json) {
        if (json) {
            System.out.println(failure.json());
        } else {
            String[] lines = String.valueOf(failure.getMessage()).split("\n");
            System.err.println(
                    "almanac: " + Arrays.stream(lines).map(Text::inert).collect(Collectors.joining("\n")));
        }
        return failure.exit().code();
    }
}
