package almanac.server.http;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import io.vertx.core.MultiMap;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What a request's headers say that its body hashes to. Immutable. */
final class BodyDigests {
    private static final String CONTENT_MD5 = "Content-MD5";

    /** RFC 9530's two, which are the same for a whole body, and the two older ones. */
    static final List<String> AS_SENT = List.of("Content-Digest", "Repr-Digest", "Digest", CONTENT_MD5);

    /** For a sender that zips as it goes, and so knows only the digest of the file. */
    static final String UNENCODED = "Unencoded-Digest";

    static final List<String> HEADERS =
            Stream.concat(AS_SENT.stream(), Stream.of(UNENCODED)).toList();

    private static final BodyDigests NONE = new BodyDigests(Map.of());

    private enum Algorithm {
        CRC32C,
        SHA_256,
        SHA_512,
        MD5;

        String label() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }

        static @Nullable Algorithm labelled(String label) {
            return Arrays.stream(values())
                    .filter(algorithm -> algorithm.label().equalsIgnoreCase(label))
                    .findFirst()
                    .orElse(null);
        }
    }

    private record Sum(Algorithm algorithm, byte[] declared, Consumer<byte[]> add, Supplier<byte[]> result) {}

    /** One pass over a body. For one thread at a time. */
    static final class Check {
        private final List<Sum> sums = new ArrayList<>();

        void add(byte[] bytes) {
            sums.forEach(sum -> sum.add().accept(bytes));
        }

        /** Throws unless all that was added is what the headers declare. */
        void end() {
            for (Sum sum : sums) {
                if (!Arrays.equals(sum.declared(), sum.result().get())) {
                    throw mismatch(sum.algorithm());
                }
            }
        }
    }

    private final Map<Algorithm, byte[]> declared;

    private BodyDigests(Map<Algorithm, byte[]> declared) {
        this.declared = declared;
    }

    /** For a body that isn't zipped. */
    static BodyDigests of(MultiMap headers) {
        return of(headers, HEADERS);
    }

    /** Refuses a digest that can't be checked, since that would be a guard which is silently off. */
    static BodyDigests of(MultiMap headers, List<String> names) {
        Map<Algorithm, byte[]> declared = new EnumMap<>(Algorithm.class);
        for (String header : names) {
            if (headers.contains(header)) {
                String value = String.join(",", headers.getAll(header));
                read(header, header.equals(CONTENT_MD5) ? "md5=" + value : value, declared);
            }
        }
        return declared.isEmpty() ? NONE : new BodyDigests(declared);
    }

    boolean isEmpty() {
        return declared.isEmpty();
    }

    Check start() {
        Check check = new Check();
        declared.forEach((algorithm, value) -> check.sums.add(sum(algorithm, value)));
        return check;
    }

    byte[] checked(byte[] body) {
        if (!isEmpty()) {
            Check check = start();
            check.add(body);
            check.end();
        }
        return body;
    }

    private static void read(String header, String members, Map<Algorithm, byte[]> declared) {
        boolean anyKnown = false;
        for (String member : members.split(",", -1)) {
            String[] labelAndValue = member.split("=", 2);
            Algorithm algorithm = Algorithm.labelled(labelAndValue[0].strip());
            if (algorithm != null) {
                anyKnown = true;
                byte[] value = decode(header, labelAndValue.length < 2 ? "" : labelAndValue[1]);
                byte[] other = declared.put(algorithm, value);
                if (other != null && !Arrays.equals(other, value)) {
                    throw mismatch(algorithm);
                }
            }
        }
        if (!anyKnown) {
            throw ErrorCode.UNKNOWN_OPTION.because(header + " names no algorithm that can be checked. Use one of "
                    + Arrays.stream(Algorithm.values()).map(Algorithm::label).collect(Collectors.joining(", ")) + ".");
        }
    }

    private static byte[] decode(String header, String value) {
        try {
            return Base64.getDecoder().decode(value.split(";", -1)[0].strip().replaceAll("^:|:$", ""));
        } catch (IllegalArgumentException _) {
            throw ErrorCode.INVALID_REQUEST.because(header + " is not in base64. Write it like"
                    + (header.equals(CONTENT_MD5) ? " 1B2M2Y8AsgTpgAmY7PhCfg==" : " crc32c=:4waSgw==:") + ".");
        }
    }

    private static Sum sum(Algorithm algorithm, byte[] declared) {
        if (algorithm == Algorithm.CRC32C) {
            CRC32C crc = new CRC32C();
            Supplier<byte[]> result = () -> ByteBuffer.allocate(Integer.BYTES)
                    .putInt((int) crc.getValue())
                    .array();
            return new Sum(algorithm, declared, crc::update, result);
        }
        try {
            MessageDigest digest = MessageDigest.getInstance(algorithm.label());
            return new Sum(algorithm, declared, digest::update, digest::digest);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static AlmanacException mismatch(Algorithm algorithm) {
        return ErrorCode.DIGEST_MISMATCH.because("The body doesn't have the " + algorithm.label()
                + " that the request declares, so it was cut or changed on its way. Send it again, with the digest of"
                + " the bytes as they are sent, in base64.");
    }
}
