package almanac.bench;

import java.math.BigDecimal;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a count such as 4000, 600k or 1.5M. */
final class Count implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
        if (text.matches("[0-9][0-9_]*(\\.[0-9]+)?[kM]?")) {
            String plain = text.replace("_", "").replace("k", "e3").replace("M", "e6");
            try {
                return new BigDecimal(plain).intValueExact();
            } catch (ArithmeticException e) {
                throw new TypeConversionException("'" + text + "' is not a whole number below 2,147M");
            }
        }
        throw new TypeConversionException("'" + text + "' is not a count; write it like 4000, 600k or 1.5M");
    }

    /** For a count that must be at least 1. */
    static final class Positive implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            int count = new Count().convert(text);
            if (count == 0) {
                throw new TypeConversionException("it must be at least 1");
            }
            return count;
        }
    }
}
