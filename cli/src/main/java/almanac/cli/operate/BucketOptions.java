package almanac.cli.operate;

import almanac.cli.terminal.Arguments;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.server.backup.Target;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How to reach backups that are in a bucket. */
final class BucketOptions {
    @Option(names = "--s3-region", paramLabel = "REGION", description = "The bucket's region. By default AWS_REGION.")
    @Nullable
    String region;

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description = "The S3 server. By default AWS_ENDPOINT_URL, or else Amazon's in that region.")
    @Nullable
    String endpoint;

    @Option(
            names = "--s3-credentials",
            paramLabel = "FROM",
            description =
                    "`environment` for AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, which is the default, or `sdk`"
                            + " for the AWS SDK's usual providers, such as a profile or a role.")
    String credentials = "environment";

    Target open(String target) {
        try {
            return target.startsWith(Target.S3)
                    ? Target.of(target, settings(), System.getenv())
                    : Target.of(Arguments.path(target));
        } catch (IllegalArgumentException | TypeConversionException e) {
            throw new Failure(Exit.USAGE, "can't use '" + target + "': " + e.getMessage());
        }
    }

    private Map<String, String> settings() {

        if (!credentials.matches("environment|sdk")) {
            throw new IllegalArgumentException("--s3-credentials must be environment or sdk");
        }
        Map<String, String> settings = new HashMap<>(Map.of("s3_credentials", credentials));
        settings.compute("s3_region", (_, _) -> region);
        settings.compute("s3_endpoint", (_, _) -> endpoint);
        return settings;
    }
}
