package almanac.server.shapes;

import almanac.engine.catalog.Family;
import almanac.engine.cluster.Call;
import almanac.engine.core.Cbor;
import almanac.format.bytes.Encoder;
import almanac.server.net.Versions;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lists what nodes store and send, from their compiled classes: the calls, the map's records, whatever else goes through {@link Cbor},
 * the fields that each method gives an {@link Encoder} or a buffer, and the constants that name versions, tags and paths. It can't see a change of
 * meaning, nor bytes that are packed into an array by hand.
 */
final class Shapes {
    private static final ClassDesc ENCODER = ClassDesc.of(Encoder.class.getName());
    private static final ClassDesc CBOR = ClassDesc.of(Cbor.class.getName());
    private static final Set<String> FIELDS = Set.of("number", "flag", "text", "bytes", "ints", "list", "word");

    /** These packages code their bytes in buffers. */
    private static final String WITH_BUFFERS = "almanac\\.server\\.(store|disk|backup|identity|pointer)\\..*";

    /** What these send goes to clients, whose contract is the API. */
    private static final String FOR_CLIENTS = "almanac\\.server\\.(http|resp)\\..*";

    private static final String NAMING_CONSTANT = "(?!REDIS|READS)(.*_)?(VERSION|FORMAT|MAGIC|TAG|PATH)";

    private record Invocation(ClassDesc owner, String name, List<ClassDesc> parameters) {
        boolean writesField(Class<?> caller) {
            if (caller.getName().matches(WITH_BUFFERS) && name.matches("(put|append|write)(Byte|Short|Int|Long)")) {
                return true;
            }
            return owner.equals(ENCODER)
                    ? FIELDS.contains(name)
                    : !owner.equals(CBOR) && parameters.contains(ENCODER) && name.matches("(encode|write|put).*");
        }

        @Override
        public String toString() {
            return owner.equals(ENCODER) || !parameters.contains(ENCODER)
                    ? name
                    : RecordShapes.nameOf(owner.displayName()) + "." + name;
        }
    }

    private final SortedSet<String> lines = new TreeSet<>();
    private final RecordShapes records = new RecordShapes(lines);

    private Shapes() {}

    static SortedSet<String> ofThisBuild() throws IOException, URISyntaxException, ReflectiveOperationException {
        Shapes shapes = new Shapes();
        shapes.leaveOutBinaryTypes();
        for (Class<?> ofModule : List.of(Encoder.class, Cbor.class, Versions.class)) {
            Path place = Path.of(
                    ofModule.getProtectionDomain().getCodeSource().getLocation().toURI());
            try (FileSystem jar = Files.isDirectory(place) ? null : FileSystems.newFileSystem(place);
                    Stream<Path> files = Files.walk(jar == null ? place : jar.getPath("/"))) {
                for (Path file :
                        files.filter(each -> each.toString().endsWith(".class")).toList()) {
                    shapes.add(ClassFile.of().parse(file));
                }
            }
        }
        return shapes.lines;
    }

    /** {@link Cbor} names each of them just before its encoder. */
    private void leaveOutBinaryTypes() throws IOException, ClassNotFoundException {
        try (InputStream bytes = Cbor.class.getResourceAsStream("Cbor.class")) {
            for (MethodModel method : ClassFile.of().parse(bytes.readAllBytes()).methods()) {
                List<CodeElement> code = codeOf(method);
                for (int at = 1; at < code.size(); at++) {
                    if (code.get(at) instanceof InvokeDynamicInstruction
                            && code.get(at - 1) instanceof ConstantInstruction constant
                            && constant.constantValue() instanceof ClassDesc type) {
                        records.leaveOut(load(type));
                    }
                }
            }
        }
    }

    private static List<CodeElement> codeOf(MethodModel method) {
        return method.code().stream()
                .flatMap(CodeModel::elementStream)
                .filter(Instruction.class::isInstance)
                .toList();
    }

    private void add(ClassModel model) throws ReflectiveOperationException {
        Class<?> type = load(model.thisClass().asSymbol());
        String name = RecordShapes.nameOf(type.getName());
        if (Call.class.isAssignableFrom(type) && type.isRecord()) {
            lines.add("call %s: %s -> %s"
                    .formatted(
                            type.getAnnotation(JsonTypeName.class).value(),
                            records.add(type),
                            records.add(replyOf(type))));
        }
        for (Field field : type.getDeclaredFields()) {
            if (field.getType() == Family.class && Modifier.isStatic(field.getModifiers())) {
                field.setAccessible(true);
                Family<?> family = (Family<?>) field.get(null);
                lines.add("map %s: %s".formatted(family.prefix(), records.add(family.type())));
            }
        }
        for (FieldModel field : model.fields()) {
            field.findAttribute(Attributes.constantValue()).ifPresent(constant -> {
                Object value = constant.constant().constantValue();
                if (field.fieldName().stringValue().matches(NAMING_CONSTANT)
                        || (name.equals("Wire") && value instanceof String)) {
                    lines.add("constant %s.%s = %s".formatted(name, field.fieldName(), value));
                }
            });
        }
        if (type != Encoder.class && type != Cbor.class && !type.getName().matches(FOR_CLIENTS)) {
            for (MethodModel method : model.methods()) {
                add(type, method);
            }
        }
    }

    private void add(Class<?> type, MethodModel method) throws ClassNotFoundException {
        String className = RecordShapes.nameOf(type.getName());
        List<CodeElement> code = codeOf(method);
        List<Invocation> calls = code.stream().flatMap(Shapes::invocationsIn).toList();
        String fields = calls.stream()
                .filter(call -> call.writesField(type))
                .map(Invocation::toString)
                .collect(Collectors.joining(" "));
        if (!fields.isEmpty()) {
            String name = method.methodName().stringValue().replaceFirst("lambda\\$(.*)\\$\\d+", "$1, within");
            lines.add("bytes %s.%s: %s".formatted(className, name, fields));
            for (Invocation call : calls) {
                if (call.name().equals("ordinal") && load(call.owner()).isEnum()) {
                    Object[] values = load(call.owner()).getEnumConstants();
                    lines.add("order %s: %s"
                            .formatted(
                                    RecordShapes.nameOf(call.owner().displayName()),
                                    Stream.of(values)
                                            .map(value -> ((Enum<?>) value).name())
                                            .toList()));
                }
            }
        }
        for (int at = 1; at < code.size(); at++) {
            if (code.get(at) instanceof InvokeInstruction call
                    && call.owner().asSymbol().equals(CBOR)) {
                addArgument(code.get(at - 1));
            }
        }
    }

    /** The class to decode, or the record that was just made to be encoded or hashed. */
    private void addArgument(CodeElement last) throws ClassNotFoundException {
        if (last instanceof ConstantInstruction constant && constant.constantValue() instanceof ClassDesc decoded) {
            records.add(load(decoded));
        } else if (last instanceof InvokeInstruction made && made.name().equalsString("<init>")) {
            Class<?> type = load(made.owner().asSymbol());
            if (type.isRecord()) {
                records.add(type);
            }
        }
    }

    private static Stream<Invocation> invocationsIn(CodeElement element) {
        return switch (element) {
            case InvokeInstruction call ->
                Stream.of(new Invocation(
                        call.owner().asSymbol(),
                        call.name().stringValue(),
                        call.typeSymbol().parameterList()));
            case InvokeDynamicInstruction reference ->
                reference.bootstrapArgs().stream()
                        .flatMap(argument -> argument instanceof DirectMethodHandleDesc target
                                        && target.kind() != DirectMethodHandleDesc.Kind.GETTER
                                        && !target.methodName().startsWith("lambda$")
                                ? Stream.of(new Invocation(
                                        target.owner(),
                                        target.methodName(),
                                        target.invocationType().parameterList()))
                                : Stream.empty());
            default -> Stream.empty();
        };
    }

    private static Type replyOf(Class<?> call) throws NoSuchMethodException {
        return ((ParameterizedType) call.getMethod("replyType").getGenericReturnType()).getActualTypeArguments()[0];
    }

    private static Class<?> load(ClassDesc type) throws ClassNotFoundException {
        String descriptor = type.descriptorString();
        return Class.forName(
                descriptor.substring(1, descriptor.length() - 1).replace('/', '.'),
                false,
                Shapes.class.getClassLoader());
    }
}
