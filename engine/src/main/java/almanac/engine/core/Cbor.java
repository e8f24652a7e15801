package almanac.engine.core;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Columns;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Run;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Lines;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Turns records into bytes, for calls between nodes and for the catalog: a format version, then CBOR. A field that this release
 * doesn't know is refused, since it may be a guard to obey or data to keep. So a new field must be left out below its level.
 */
public final class Cbor {
    private static final int FORMAT_VERSION = 2;

    /** Of 0.3.0 and before. What is unknown in such a record is a field that has since been given up. */
    private static final int EARLIER_VERSION = 1;

    private static final JsonInclude.Value UNLESS_NULL =
            JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS);

    private static final CBORMapper MAPPER = CBORMapper.builder(CBORFactory.builder()
                    // Names are users' text, and Jackson's shared table of names fails when too many hash alike.
                    .disable(CBORFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .changeDefaultVisibility(seen -> seen.withIsGetterVisibility(JsonAutoDetect.Visibility.NONE))
            // A record from an earlier release lacks the newer fields.
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .withConfigOverride(KeyKind.class, kind -> kind.setIncludeAsProperty(UNLESS_NULL))
            .withConfigOverride(Lines.class, lines -> lines.setIncludeAsProperty(UNLESS_NULL))
            .addModule(binary(FileRef.class, FileRef::encode, FileRef::decode))
            .addModule(binary(FileSet.class, FileSet::encode, FileSet::decode))
            .addModule(binary(FileLayer.class, FileLayer::encode, FileLayer::decode))
            .addModule(binary(RowSet.class, RowSet::encode, RowSet::decode))
            .addModule(binary(StripeSet.class, StripeSet::encode, StripeSet::decode))
            .addModule(binary(Keys.class, Keys::encode, Keys::decode))
            .addModule(binary(Rows.class, Rows::encode, Rows::decode))
            .addModule(binary(Columns.class, Columns::encode, Columns::decode))
            .addModule(binary(Lines.class, Lines::encode, Lines::decode))
            .addModule(binary(Run.class, Run::encode, Run::decode))
            .build();

    private Cbor() {}

    /** Spares a record's first use some milliseconds, by reading and writing one whose fields are all missing. */
    public static void prepare(Class<?> record) {
        ObjectWriter writer = MAPPER.writerFor(record);
        ObjectReader reader = MAPPER.readerFor(record);
        try {
            var _ = writer.writeValueAsBytes(reader.readValue(MAPPER.writeValueAsBytes(Map.of())));
        } catch (JacksonException _) {
            // It needs some of them, and has been prepared as far as that.
        }
    }

    public static byte[] encode(Object value) {
        return encode(value, new Encoder()).toBytes();
    }

    /** The value takes up the rest of the bytes. */
    public static Encoder encode(Object value, Encoder out) {
        byte[] bytes = MAPPER.writeValueAsBytes(value);
        return out.number(FORMAT_VERSION).raw(bytes, 0, bytes.length);
    }

    public static <T> T decode(byte[] bytes, int offset, Class<T> type) {
        boolean isEarlier = bytes[offset] == EARLIER_VERSION;
        int start = new Decoder(bytes, offset)
                .expectFormat(isEarlier ? EARLIER_VERSION : FORMAT_VERSION, "a record")
                .position();
        return isEarlier
                ? MAPPER.readerFor(type)
                        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                        .readValue(bytes, start, bytes.length - start)
                : MAPPER.readValue(bytes, start, bytes.length - start, type);
    }

    /** The bytes that equal records share. A new field must be left out while null, or a retry across an upgrade gets 422. */
    public static byte[] canonical(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    /** A hash that equal records share. So may others, if they were crafted to. */
    public static long fingerprint(Object value) {
        return fingerprintOf(canonical(value));
    }

    public static long fingerprintOf(byte[] canonical) {
        return Hashing.xxh3_64().hashBytesToLong(canonical);
    }

    private static <T> SimpleModule binary(Class<T> type, BiConsumer<T, Encoder> encode, Function<Decoder, T> decode) {
        return new SimpleModule(type.getName())
                .addSerializer(type, new ValueSerializer<T>() {
                    @Override
                    public void serialize(T value, JsonGenerator out, SerializationContext context) {
                        Encoder bytes = new Encoder();
                        encode.accept(value, bytes);
                        out.writeBinary(bytes.array(), 0, bytes.size());
                    }
                })
                .addDeserializer(type, new ValueDeserializer<T>() {
                    @Override
                    public T deserialize(JsonParser in, DeserializationContext context) {
                        return decode.apply(new Decoder(in.getBinaryValue()));
                    }
                });
    }
}
