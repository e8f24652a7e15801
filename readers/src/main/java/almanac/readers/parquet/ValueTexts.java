package almanac.readers.parquet;

import almanac.readers.csv.RowText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.UUID;
import java.util.function.ToLongFunction;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** How each type becomes text: as DuckDB casts it, so that a table is the same whether it came as Parquet or as CSV. */
final class ValueTexts {
    static final ValueText AS_IT_IS =
            (values, row) -> row.append(values.readBytes().toByteBuffer());

    private static final long MILLIS = 1000;
    private static final long MICROS = 1_000_000;
    private static final long NANOS = 1_000_000_000;
    private static final long DAY_SECONDS = 86_400;
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final int MAX_DECIMAL_BYTES = 64;
    private static final int MAX_SCALE = 154;

    private ValueTexts() {}

    /** Null for a type that has no such form. */
    static @Nullable ValueText of(SchemaElement field) {
        LogicalType logical = field.getLogicalType();
        return logical != null && logical.isSet() ? ofLogical(field, logical) : ofConverted(field);
    }

    private static @Nullable ValueText ofLogical(SchemaElement field, LogicalType logical) {
        return switch (logical.getSetField()) {
            case STRING, ENUM, JSON, UNKNOWN -> ofPhysical(field);
            case INTEGER -> logical.getINTEGER().isIsSigned() ? ofPhysical(field) : unsigned(field);
            case DECIMAL -> decimal(field, logical.getDECIMAL().getScale());
            case DATE -> ValueTexts::date;
            case TIME ->
                time(
                        field,
                        perSecond(logical.getTIME().getUnit()),
                        logical.getTIME().isIsAdjustedToUTC());
            case TIMESTAMP ->
                timestamp(
                        perSecond(logical.getTIMESTAMP().getUnit()),
                        logical.getTIMESTAMP().isIsAdjustedToUTC());
            case UUID ->
                (values, row) -> {
                    ByteBuffer bytes = values.readBytes().toByteBuffer().order(ByteOrder.BIG_ENDIAN);
                    row.append(new UUID(bytes.getLong(), bytes.getLong()).toString());
                };
            case FLOAT16 ->
                (values, row) -> row.append(real(Float.toString(Float.float16ToFloat(values.readBytes()
                        .toByteBuffer()
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getShort()))));
            default -> null;
        };
    }

    /** Older writers give only this annotation. */
    private static @Nullable ValueText ofConverted(SchemaElement field) {
        return switch (field.getConverted_type()) {
            case null -> ofPhysical(field);
            case UTF8, ENUM, JSON, INT_8, INT_16, INT_32, INT_64 -> ofPhysical(field);
            case UINT_8, UINT_16, UINT_32, UINT_64 -> unsigned(field);
            case DECIMAL -> decimal(field, field.getScale());
            case DATE -> ValueTexts::date;
            case TIME_MILLIS -> time(field, MILLIS, false);
            case TIME_MICROS -> time(field, MICROS, false);
            case TIMESTAMP_MILLIS -> timestamp(MILLIS, false);
            case TIMESTAMP_MICROS -> timestamp(MICROS, false);
            default -> null;
        };
    }

    private static ValueText ofPhysical(SchemaElement field) {
        return switch (field.getType()) {
            case BOOLEAN -> (values, row) -> row.append(Boolean.toString(values.readBoolean()));
            case INT32 -> (values, row) -> row.append(values.readInteger());
            case INT64 -> (values, row) -> row.append(values.readLong());
            case FLOAT -> (values, row) -> row.append(real(Float.toString(values.readFloat())));
            case DOUBLE -> (values, row) -> row.append(real(Double.toString(values.readDouble())));
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> AS_IT_IS;
            case INT96 ->
                (values, row) -> {
                    ByteBuffer bytes = values.readBytes().toByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
                    long nanos = bytes.getLong();
                    row.append(moment(bytes.getInt() - JULIAN_DAY_OF_EPOCH, nanos, NANOS, false));
                };
        };
    }

    private static ValueText unsigned(SchemaElement field) {
        return field.getType() == Type.INT32
                ? (values, row) -> row.append(Integer.toUnsignedLong(values.readInteger()))
                : (values, row) -> row.append(Long.toUnsignedString(values.readLong()));
    }

    private static @Nullable ValueText decimal(SchemaElement field, int scale) {
        if (scale < 0 || scale > MAX_SCALE) {
            return null;
        }
        if (field.getType() == Type.INT32 || field.getType() == Type.INT64) {
            ToLongFunction<ValuesReader> unscaled = whole(field);
            return (values, row) -> row.append(
                    BigDecimal.valueOf(unscaled.applyAsLong(values), scale).toPlainString());
        }
        return (values, row) -> {
            byte[] bytes = values.readBytes().getBytes();
            if (bytes.length > MAX_DECIMAL_BYTES) {
                throw FileRange.damaged("a decimal has over " + MAX_DECIMAL_BYTES + " bytes");
            }
            row.append(new BigDecimal(new BigInteger(bytes), scale).toPlainString());
        };
    }

    /** From Java's shortest digits, with an exponent only below 0.0001 and from 10^16 on. */
    private static String real(String java) {
        int mark = java.indexOf('E');
        if (mark < 0) {
            return switch (java) {
                case "NaN" -> "nan";
                case "Infinity" -> "inf";
                case "-Infinity" -> "-inf";
                default -> java;
            };
        }
        int exponent = Integer.parseInt(java, mark + 1, java.length(), 10);
        if (exponent >= -4 && exponent < 16) {
            BigDecimal value = new BigDecimal(java).stripTrailingZeros();
            return value.setScale(Math.max(1, value.scale())).toPlainString();
        }
        String digits = java.substring(0, java.startsWith(".0E", mark - 2) ? mark - 2 : mark);
        return padded(new StringBuilder(digits).append(exponent < 0 ? "e-" : "e+"), Math.abs(exponent), 2)
                .toString();
    }

    private static void date(ValuesReader values, RowText row) {
        int day = values.readInteger();
        row.append(Math.abs(day) == Integer.MAX_VALUE ? infinity(day) : day(day).toString());
    }

    private static ValueText time(SchemaElement field, long perSecond, boolean isUtc) {
        ToLongFunction<ValuesReader> ticks = whole(field);
        return (values, row) -> row.append(clock(new StringBuilder(), ticks.applyAsLong(values), perSecond, isUtc));
    }

    private static ValueText timestamp(long perSecond, boolean isUtc) {
        long perDay = DAY_SECONDS * perSecond;
        return (values, row) -> {
            long ticks = values.readLong();
            row.append(
                    ticks == Long.MAX_VALUE || ticks == -Long.MAX_VALUE
                            ? infinity(ticks)
                            : moment(Math.floorDiv(ticks, perDay), Math.floorMod(ticks, perDay), perSecond, isUtc));
        };
    }

    private static String moment(long day, long ticks, long perSecond, boolean isUtc) {
        return clock(day(day).append(' '), ticks, perSecond, isUtc);
    }

    private static StringBuilder day(long epochDay) {
        LocalDate date = LocalDate.ofEpochDay(epochDay);
        StringBuilder text = padded(new StringBuilder(36), date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4);
        padded(text.append('-'), date.getMonthValue(), 2);
        padded(text.append('-'), date.getDayOfMonth(), 2);
        return text.append(date.getYear() > 0 ? "" : " (BC)");
    }

    static String clock(StringBuilder text, long ticks, long perSecond, boolean isUtc) {
        long seconds = Math.abs(ticks / perSecond);
        padded(text.append(ticks < 0 ? "-" : ""), seconds / 3600, 2);
        padded(text.append(':'), seconds / 60 % 60, 2);
        padded(text.append(':'), seconds % 60, 2);
        if (ticks % perSecond != 0) {
            padded(text.append('.'), Math.abs(ticks % perSecond) * (NANOS / perSecond), 9);
            while (text.charAt(text.length() - 1) == '0') {
                text.setLength(text.length() - 1);
            }
        }
        return text.append(isUtc ? "+00" : "").toString();
    }

    private static StringBuilder padded(StringBuilder text, long number, int digits) {
        String plain = Long.toString(number);
        return text.repeat('0', Math.max(0, digits - plain.length())).append(plain);
    }

    private static String infinity(long sign) {
        return sign < 0 ? "-infinity" : "infinity";
    }

    private static ToLongFunction<ValuesReader> whole(SchemaElement field) {
        return field.getType() == Type.INT32 ? ValuesReader::readInteger : ValuesReader::readLong;
    }

    private static long perSecond(TimeUnit unit) {
        if (!unit.isSet()) {
            throw FileRange.damaged("a time has no unit");
        }
        return unit.isSetMILLIS() ? MILLIS : unit.isSetMICROS() ? MICROS : NANOS;
    }
}
