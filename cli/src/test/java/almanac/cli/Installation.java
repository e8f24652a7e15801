package almanac.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.terminal.Exit;
import almanac.engine.core.Levels;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The real bin/almanac, laid out as in a release but over the classes under test, and run as a user would. */
public record Installation(Path home) {
    private static final long PATIENCE_MINUTES = 5;

    public record Result(int exit, String out, String err) {
        Result expect(Exit expected) {
            assertThat(exit).as("exit code after%n%s%s", out, err).isEqualTo(expected.code());
            return this;
        }

        JsonNode json() {
            return JsonMapper.shared().readTree(out);
        }
    }

    public record Running(Process process, Path out, Path err) {
        public Result finish() throws IOException, InterruptedException {
            if (!process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES)) {
                process.destroy();
                throw new AssertionError("the command hangs:\n" + Files.readString(out) + Files.readString(err));
            }
            return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
        }
    }

    public static Installation in(Path home) throws IOException {
        if (BuiltJars.FOLDER == null) {
            return in(home, entry -> entry);
        }
        copyScripts(home);
        BuiltJars.linkInto(home.resolve("lib"));
        return new Installation(home);
    }

    /** @param standIn gives what to use in place of each entry of this JVM's class path */
    static Installation in(Path home, UnaryOperator<Path> standIn) throws IOException {
        return over(home, classPath().map(standIn));
    }

    /** A release that differs from this one only in its levels. */
    static Installation speaking(Path home, Levels levels) throws IOException {
        String name = Levels.class.getName().replace('.', '/') + ".class";
        Path classes = home.resolve("classes");
        Files.createDirectories(classes.resolve(name).getParent());
        try (InputStream own = Levels.class.getResourceAsStream("/" + name)) {
            String bytes = new String(own.readAllBytes(), ISO_8859_1);
            assertThat(bytes).contains(Levels.OWN.text());
            assertThat(levels.text()).hasSameSizeAs(Levels.OWN.text());
            Files.writeString(classes.resolve(name), bytes.replace(Levels.OWN.text(), levels.text()), ISO_8859_1);
        }
        return over(home, Stream.concat(Stream.of(classes), classPath()));
    }

    private static Stream<Path> classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(Path::of);
    }

    private static Installation over(Path home, Stream<Path> classPath) throws IOException {
        copyScripts(home);
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.MAIN_CLASS, Main.class.getName());
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        classPath.map(entry -> entry.toUri().toString()).collect(Collectors.joining(" ")));
        new JarOutputStream(Files.newOutputStream(home.resolve("lib/almanac-cli.jar")), manifest).close();
        return new Installation(home);
    }

    private static void copyScripts(Path home) throws IOException {
        for (String folder : List.of("bin", "lib", "tmp")) {
            Files.createDirectories(home.resolve(folder));
        }
        for (String script : List.of("bin/almanac", "bin/environment.sh")) {
            Files.copy(Path.of("..", script), home.resolve(script), StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    /** Runs a command that must succeed. */
    Result ok(String arguments) throws IOException, InterruptedException {
        return run(arguments).expect(Exit.OK);
    }

    public Result ok(Map<String, String> variables, String arguments) throws IOException, InterruptedException {
        return start(variables, arguments).finish().expect(Exit.OK);
    }

    Result run(String arguments) throws IOException, InterruptedException {
        return start(arguments).finish();
    }

    /** @param arguments as typed into a shell after {@code almanac}, with its quoting, redirections and pipes */
    Running start(String arguments) throws IOException {
        return start(Map.of(), arguments);
    }

    public Running start(Map<String, String> variables, String arguments) throws IOException {
        return launch(variables, "exec bin/almanac " + arguments);
    }

    /** Types the answers, one a line. The screen is the result's output. */
    Result runOnTerminal(String arguments, String... answers) throws IOException, InterruptedException {
        Map<String, String> variables = Map.of("ANSWERS", String.join("\n", answers), "ARGUMENTS", arguments);
        return launch(variables, "exec script -qec \"bin/almanac $ARGUMENTS\" /dev/null <<<\"$ANSWERS\"")
                .finish();
    }

    private Running launch(Map<String, String> variables, String command) throws IOException {
        // In a file, since this JVM's locale may have no way to pass text beyond ASCII as an argument.
        Path script = Files.writeString(temporary(), command);
        Path out = temporary();
        Path err = temporary();
        ProcessBuilder builder = new ProcessBuilder("bash", script.toString())
                .directory(home.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(out.toFile())
                .redirectError(err.toFile());
        Map<String, String> environment = builder.environment();
        // Nodes get the same options, whether a command starts them or the test itself.
        environment.keySet().removeIf(name -> name.matches("ALMANAC_(?!JAVA_OPTIONS).*|LANG|LC_.*"));
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        environment.put("XDG_STATE_HOME", home.resolve("state").toString());
        // These files are too small to repay the optimising compiler.
        environment.put(
                "ALMANAC_CLI_JAVA_OPTIONS",
                "-XX:TieredStopAtLevel=1 -Djava.io.tmpdir=" + home.resolve("tmp") + " " + BuiltJars.COMMAND_OPTIONS);
        environment.putAll(variables);
        return new Running(builder.start(), out, err);
    }

    Path write(String name, String text) throws IOException {
        return Files.writeString(home.resolve(name), text);
    }

    public static void await(String what, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(PATIENCE_MINUTES);
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("waiting until " + what)
                    .isNegative();
            TimeUnit.MILLISECONDS.sleep(20);
        }
    }

    public static void signal(String signal, ProcessHandle process) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("kill", signal, Long.toString(process.pid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    private Path temporary() throws IOException {
        return Files.createTempFile(home, "command", "");
    }
}
