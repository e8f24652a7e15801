package almanac.cli.operate;

import almanac.cli.cluster.Layout;
import almanac.server.config.Ports;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that shape a new cluster on this machine. */
final class LayoutOptions {
    static final Layout STANDARD = Layout.standard(Ports.DEFAULT_FIRST);

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "The first of at most 200 ports. Default: ${DEFAULT-VALUE}.")
    int port = STANDARD.firstPort();

    @Option(names = "--serving", paramLabel = "N", description = "Serving nodes. Default: ${DEFAULT-VALUE}.")
    int serving = STANDARD.serving();

    @Option(names = "--pointers", paramLabel = "N", description = "Pointer nodes. Default: ${DEFAULT-VALUE}.")
    int pointers = STANDARD.pointers();

    @Option(names = "--stores", paramLabel = "N", description = "Store nodes. Default: ${DEFAULT-VALUE}.")
    int stores = STANDARD.stores();

    @Option(names = "--committers", paramLabel = "N", description = "Commit nodes. Default: ${DEFAULT-VALUE}.")
    int committers = STANDARD.committers();

    @Option(names = "--builders", paramLabel = "N", description = "Build nodes. Default: ${DEFAULT-VALUE}.")
    int builders = STANDARD.builders();

    @Option(
            names = "--serving-dir",
            paramLabel = "FOLDER",
            description = "Keep the serving nodes' folders here, such as on a RAM disk.")
    @Nullable
    Path servingParent;

    @Mixin
    SettingOptions settings = new SettingOptions();

    Layout layout() {
        return new Layout(port, serving, stores, committers, builders, settings.all(), servingParent, pointers);
    }
}
