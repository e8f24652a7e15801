package almanac.readers.parquet;

import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.readers.csv.CsvFault;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** One column of a file: how the library is to decode it, and how its values become text. */
record Column(String name, ColumnDescriptor descriptor, ValueText text) {
    boolean isString() {
        return text.equals(ValueTexts.AS_IT_IS)
                && descriptor.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
    }

    boolean isNumber() {
        return switch (descriptor.getPrimitiveType().getPrimitiveTypeName()) {
            case INT32, INT64, FLOAT, DOUBLE -> true;
            default -> false;
        };
    }

    static Column of(SchemaElement field) {
        Type type = field.getType();
        int length = field.getType_length();
        if (type == null || (type == Type.FIXED_LEN_BYTE_ARRAY && (length < 1 || length > Limits.ROW_BYTES))) {
            throw FileRange.damaged("column " + Problem.quote(field.getName()) + " has no type");
        }
        ValueText text = ValueTexts.of(field);
        if (text == null) {
            throw CsvFault.ofFile(
                    "column " + Problem.quote(field.getName())
                            + " has a type without a form as text, such as an interval or a geometry. Cast it to text, or leave it out.");
        }
        PrimitiveType primitive = new PrimitiveType(
                org.apache.parquet.schema.Type.Repetition.OPTIONAL,
                type == Type.BYTE_ARRAY ? PrimitiveTypeName.BINARY : PrimitiveTypeName.valueOf(type.name()),
                length,
                field.getName());
        int levels = field.getRepetition_type() == FieldRepetitionType.OPTIONAL ? 1 : 0;
        return new Column(
                field.getName(), new ColumnDescriptor(new String[] {field.getName()}, primitive, 0, levels), text);
    }

    boolean mayBeNull() {
        return descriptor.getMaxDefinitionLevel() > 0;
    }
}
