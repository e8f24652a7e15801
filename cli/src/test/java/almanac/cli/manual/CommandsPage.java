package almanac.cli.manual;

import static almanac.cli.manual.Page.code;

import almanac.cli.Main;
import almanac.cli.terminal.Exit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** The reference of commands, from the texts that {@code --help} prints. */
final class CommandsPage {
    /** An option that so many commands take is described once, at the top. */
    private static final int COMMON = 6;

    private record Argument(String name, String meaning) {}

    private CommandsPage() {}

    static Page write() {
        List<CommandSpec> commands = leaves(new CommandLine(new Main())).toList();
        Map<Argument, Long> uses = commands.stream()
                .flatMap(CommandsPage::arguments)
                .collect(Collectors.groupingBy(argument -> argument, Collectors.counting()));
        Map<String, Argument> common = new TreeMap<>();
        commands.stream()
                .flatMap(CommandsPage::arguments)
                .filter(argument -> argument.name().startsWith("-") && uses.getOrDefault(argument, 0L) >= COMMON)
                .forEach(option -> common.putIfAbsent(option.name(), option));

        Page page = new Page("Commands", "the commands' annotations");
        page.block("`almanac COMMAND --help` prints the same. [The command line](../cli.md) is the guide.");
        page.block("## Exit codes");
        page.table("Code", "Meaning");
        for (Exit exit : Exit.values()) {
            page.row(String.valueOf(exit.code()), exit.meaning());
        }
        page.block("## Common options");
        table(page, List.copyOf(common.values()));
        for (CommandSpec command : commands) {
            page.block("## " + command.qualifiedName());
            page.block(prose(command.usageMessage().description()));
            String examples = String.join("\n", command.usageMessage().footer()).formatted();
            page.block(examples.isBlank() ? "" : "```\n" + examples.stripIndent() + "\n```");
            table(
                    page,
                    arguments(command)
                            .filter(each -> !common.containsValue(each))
                            .toList());
            String others = arguments(command)
                    .filter(common::containsValue)
                    .map(option -> code(option.name().split(" ", 2)[0]))
                    .collect(Collectors.joining(", "));
            page.block(others.isEmpty() ? "" : "Common options: " + others + ".");
        }
        return page;
    }

    private static Stream<CommandSpec> leaves(CommandLine command) {
        return command.getSubcommands().isEmpty()
                ? Stream.of(command.getCommandSpec())
                        .filter(spec ->
                                !spec.helpCommand() && !spec.usageMessage().hidden())
                : command.getSubcommands().values().stream().distinct().flatMap(CommandsPage::leaves);
    }

    private static Stream<Argument> arguments(CommandSpec command) {
        // Reflection gives the options in no fixed order.
        Stream<OptionSpec> options = command.options().stream().sorted(Comparator.comparing(OptionSpec::longestName));
        return Stream.<ArgSpec>concat(command.positionalParameters().stream(), options)
                .filter(argument -> !argument.hidden())
                .map(argument -> new Argument(name(argument), prose(argument.description())));
    }

    private static String name(ArgSpec argument) {
        return argument instanceof OptionSpec option
                ? option.longestName() + (option.arity().max() == 0 ? "" : " " + option.paramLabel())
                : argument.paramLabel();
    }

    /** Help is plain text, in which Markdown would take some characters for its own. */
    private static String prose(String[] lines) {
        return String.join(" ", lines).replace("%n", " ").replace("%%", "%").replaceAll("[<*]", "\\\\$0");
    }

    private static void table(Page page, List<Argument> arguments) {
        if (!arguments.isEmpty()) {
            page.table("Argument", "Meaning");
            arguments.forEach(argument -> page.row(code(argument.name()), argument.meaning()));
        }
    }
}
