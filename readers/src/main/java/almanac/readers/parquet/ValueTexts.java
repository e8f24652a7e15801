package almanac.readers.parquet;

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
            (values, out) -> out.append(values.readBytes().toByteBuffer());

    private static final long MILLIS = 1000;
    private static final long MICROS = 1_000_000;
    private static final long NANOS = 1_000_000_000;
    private static final long DAY_SECONDS = 86_400;
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final long TRUE = 't' | 'r' << 8 | 'u' << 16 | 'e' << 24;
    private static final long FALSE = 'f' | 'a' << 8 | 'l' << 16 | 's' << 24 | (long) 'e' << 32;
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
                (values, out) -> {
                    ByteBuffer bytes = values.readBytes().toByteBuffer().order(ByteOrder.BIG_ENDIAN);
                    out.append(new UUID(bytes.getLong(), bytes.getLong()).toString());
                };
            case FLOAT16 ->
                (values, out) -> out.append(real(Float.toString(Float.float16ToFloat(values.readBytes()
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
            case BOOLEAN ->
                (values, out) -> {
                    boolean value = values.readBoolean();
                    out.appendAscii(value ? TRUE : FALSE, value ? 4 : 5);
                };
            case INT32 -> (values, out) -> Digits.whole(out, values.readInteger());
            case INT64 -> (values, out) -> Digits.whole(out, values.readLong());
            case FLOAT -> (values, out) -> out.append(real(Float.toString(values.readFloat())));
            case DOUBLE -> (values, out) -> appendDouble(out, values.readDouble());
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> AS_IT_IS;
            case INT96 ->
                (values, out) -> {
                    ByteBuffer bytes = values.readBytes().toByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
                    long nanos = bytes.getLong();
                    // Before 1970, some writers round the day up and count back from it.
                    long day = bytes.getInt() - JULIAN_DAY_OF_EPOCH + Math.floorDiv(nanos, DAY_SECONDS * NANOS);
                    moment(out, day, Math.floorMod(nanos, DAY_SECONDS * NANOS), NANOS, false);
                };
        };
    }

    private static ValueText unsigned(SchemaElement field) {
        return field.getType() == Type.INT32
                ? (values, out) -> Digits.whole(out, Integer.toUnsignedLong(values.readInteger()))
                : (values, out) -> out.append(Long.toUnsignedString(values.readLong()));
    }

    private static @Nullable ValueText decimal(SchemaElement field, int scale) {
        if (scale < 0 || scale > MAX_SCALE) {
            return null;
        }
        if (field.getType() == Type.INT32 || field.getType() == Type.INT64) {
            ToLongFunction<ValuesReader> unscaled = whole(field);
            return (values, out) -> appendDecimal(out, unscaled.applyAsLong(values), scale);
        }
        return (values, out) -> {
            byte[] bytes = values.readBytes().getBytes();
            if (bytes.length > MAX_DECIMAL_BYTES) {
                throw FileRange.damaged("a decimal has over " + MAX_DECIMAL_BYTES + " bytes");
            }
            BigInteger unscaled = new BigInteger(bytes);
            if (unscaled.bitLength() < Long.SIZE) {
                appendDecimal(out, unscaled.longValue(), scale);
            } else {
                out.append(new BigDecimal(unscaled, scale).toPlainString());
            }
        };
    }

    static void appendDecimal(Spelling out, long unscaled, int scale) {
        if (scale <= Digits.MAX_SCALE && unscaled != Long.MIN_VALUE) {
            Digits.decimal(out, unscaled, scale);
        } else {
            out.append(BigDecimal.valueOf(unscaled, scale).toPlainString());
        }
    }

    /** No two numbers of up to 15 digits are the same double, so one that gives the value is its shortest form. */
    static void appendDouble(Spelling out, double value) {
        double micros = Math.rint(value * MICROS);
        if (Math.abs(value) >= 1e-4 && Math.abs(value) < 1e9 && micros / MICROS == value) {
            long size = Digits.afterSign(out, (long) micros);
            Digits.padded(out, size / MICROS, 1);
            Digits.fraction(out, (int) (size % MICROS * MILLIS));
        } else {
            out.append(real(Double.toString(value)));
        }
    }

    /** From Java's shortest digits, with an exponent only below 0.0001 and from 10^16 on. */
    static String real(String java) {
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
        return digits + (exponent < 0 ? "e-" : "e+") + (Math.abs(exponent) < 10 ? "0" : "") + Math.abs(exponent);
    }

    private static void date(ValuesReader values, Spelling out) {
        int day = values.readInteger();
        if (Math.abs(day) == Integer.MAX_VALUE) {
            out.append(infinity(day));
        } else {
            day(out, day);
        }
    }

    private static ValueText time(SchemaElement field, long perSecond, boolean isUtc) {
        ToLongFunction<ValuesReader> ticks = whole(field);
        return (values, out) -> clock(out, ticks.applyAsLong(values), perSecond, isUtc);
    }

    private static ValueText timestamp(long perSecond, boolean isUtc) {
        long perDay = DAY_SECONDS * perSecond;
        return (values, out) -> {
            long ticks = values.readLong();
            if (ticks == Long.MAX_VALUE || ticks == -Long.MAX_VALUE) {
                out.append(infinity(ticks));
            } else {
                moment(out, Math.floorDiv(ticks, perDay), Math.floorMod(ticks, perDay), perSecond, isUtc);
            }
        };
    }

    static void moment(Spelling out, long day, long ticks, long perSecond, boolean isUtc) {
        day(out, day);
        out.appendAscii(' ', 1);
        clock(out, ticks, perSecond, isUtc);
    }

    private static void day(Spelling out, long epochDay) {
        LocalDate date = LocalDate.ofEpochDay(epochDay);
        Digits.padded(out, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4);
        Digits.after('-', out, date.getMonthValue(), 2);
        Digits.after('-', out, date.getDayOfMonth(), 2);
        if (date.getYear() <= 0) {
            out.append(" (BC)");
        }
    }

    static void clock(Spelling out, long ticks, long perSecond, boolean isUtc) {
        var _ = Digits.afterSign(out, ticks);
        long seconds = Math.abs(ticks / perSecond);
        Digits.padded(out, seconds / 3600, 2);
        Digits.after(':', out, seconds / 60 % 60, 2);
        Digits.after(':', out, seconds % 60, 2);
        if (ticks % perSecond != 0) {
            Digits.fraction(out, (int) (Math.abs(ticks % perSecond) * (NANOS / perSecond)));
        }
        if (isUtc) {
            Digits.after('+', out, 0, 2);
        }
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
