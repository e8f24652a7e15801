package almanac.server.s3;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.retry.RetryMode;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;

/** All that says which bucket to use, and as whom. Unless {@code s3_credentials} says so, the SDK is left nothing to discover. */
public record S3Settings(
        URI endpoint, Region region, String bucket, String prefix, AwsCredentialsProvider credentials) {
    static S3Settings of(Map<String, String> settings, Map<String, String> environment) {
        String endpoint = required(settings, "s3_endpoint", "the settings in cluster.json");
        if (!endpoint.matches("https?://[^/@\\s]+/?")) {
            throw new IllegalArgumentException("s3_endpoint must look like https://host or http://host:port");
        }
        if (URI.create(endpoint).getHost() == null) {
            throw new IllegalArgumentException(
                    "the S3 client can't use the host of s3_endpoint. For a name with an underscore, give another name or the address");
        }
        String region = required(settings, "s3_region", "the settings in cluster.json");
        String bucket = required(settings, "s3_bucket", "the settings in cluster.json");
        if (!bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")) {
            throw new IllegalArgumentException("s3_bucket must be a bucket's plain name, not a URL or an ARN");
        }
        String prefix = settings.getOrDefault("s3_prefix", "");
        if (!prefix.matches("([A-Za-z0-9][\\w.-]*(/|$)){0,8}") || prefix.length() > 256) {
            throw new IllegalArgumentException(
                    "s3_prefix must look like prod or teams/prices, in at most 256 characters");
        }
        return new S3Settings(
                URI.create(endpoint),
                Region.of(region),
                bucket,
                prefix.isEmpty() || prefix.endsWith("/") ? prefix : prefix + "/",
                "sdk".equals(settings.get("s3_credentials"))
                        ? DefaultCredentialsProvider.builder()
                                .asyncCredentialUpdateEnabled(true)
                                .build()
                        : StaticCredentialsProvider.create(keysIn(environment)));
    }

    private static AwsCredentials keysIn(Map<String, String> environment) {
        String id = required(environment, "AWS_ACCESS_KEY_ID", "the environment");
        String secret = required(environment, "AWS_SECRET_ACCESS_KEY", "the environment");
        String session = environment.getOrDefault("AWS_SESSION_TOKEN", "");
        return session.isEmpty()
                ? AwsBasicCredentials.create(id, secret)
                : AwsSessionCredentials.create(id, secret, session);
    }

    /** For a command that names its own buckets. What the settings lack comes from the usual variables, or else is Amazon's. */
    public static S3Settings ofAnyBucket(Map<String, String> settings, Map<String, String> environment) {
        String region = settings.getOrDefault(
                "s3_region",
                environment.getOrDefault("AWS_REGION", environment.getOrDefault("AWS_DEFAULT_REGION", "us-east-1")));
        Map<String, String> all = new HashMap<>(settings);
        all.put("s3_region", region);
        all.putIfAbsent("s3_bucket", "unnamed");
        all.putIfAbsent(
                "s3_endpoint",
                environment.getOrDefault(
                        "AWS_ENDPOINT_URL_S3",
                        environment.getOrDefault("AWS_ENDPOINT_URL", "https://s3." + region + ".amazonaws.com")));
        return of(all, environment);
    }

    /** Standard retries make three attempts, with backoff, at throttling, 5xx answers and broken connections. */
    public S3Client client(int connections, Duration silence) {
        return S3Client.builder()
                .endpointOverride(endpoint)
                .forcePathStyle(true)
                .region(region)
                .credentialsProvider(credentials)
                // Named, since the environment could otherwise turn the checksums off.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_SUPPORTED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_SUPPORTED)
                // Older servers refuse a deletion that has only the newer checksum. Puts get no MD5 from this.
                .addPlugin(LegacyMd5Plugin.create())
                // Named, since the "auto" mode would ask the instance metadata service.
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(client -> client.retryStrategy(RetryMode.STANDARD)
                        .addExecutionInterceptor(new WholeReplies())
                        .defaultProfileFile(ProfileFile.aggregator().build()))
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(connections)
                        .connectionTimeout(Duration.ofSeconds(1))
                        .socketTimeout(silence)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useEnvironmentVariableValues(false)
                                .build()))
                .build();
    }

    private static String required(Map<String, String> values, String name, String where) {
        String value = values.getOrDefault(name, "");
        if (value.isBlank()) {
            throw new IllegalArgumentException("to use S3, add " + name + " to " + where);
        }
        return value;
    }
}
