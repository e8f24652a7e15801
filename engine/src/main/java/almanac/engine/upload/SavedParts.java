package almanac.engine.upload;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.admit.Workspace;
import almanac.engine.build.RowFileWriter;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.Upload;
import almanac.engine.task.Tasks;
import almanac.format.cells.Cells;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowPacker;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;

/** Gathers the parts of an upload whose commit was accepted, all in the columns that part 1 gives the table. */
final class SavedParts {
    private static final int PARTS_AT_ONCE = 4;

    private final Node node;
    private final RowParser parser;
    private final UploadWorkflow workflow;
    private final Upload upload;
    private final Table table;
    private final NavigableMap<Integer, Versioned<Part>> records;

    SavedParts(Node node, RowParser parser, UploadWorkflow workflow) {
        this.node = node;
        this.parser = parser;
        this.workflow = workflow;
        this.upload = workflow.upload();
        this.table = workflow.checkedTable();
        this.records = Part.all(node.catalog(), upload.id());
    }

    Contents.Parts gather() {
        // A part may have been saved between the commit's look at the parts and its swap. None is saved after that.
        int named = upload.progress().parts();
        if (!records.isEmpty() && records.lastKey() > named) {
            throw ErrorCode.INVALID_REQUEST.because("Part " + records.lastKey()
                    + " was saved while the commit was on its way, which names only " + named
                    + ". Nothing was written. Start a new upload, and commit it once all its parts are answered.");
        }
        workflow.checkSaved(records.values().stream()
                .flatMap(part -> Stream.ofNullable(part.get().parsed()))
                .flatMap(parsed -> Stream.concat(Stream.of(parsed.schemaFile()), parsed.received().files().stream()))
                .toList());
        Schema schema = upload.columns().schemaFor(table, columnsOf(1));
        long print = Cbor.fingerprint(schema);
        Received[] parts = new Received[named];
        Tasks.forEach(
                node.scheduler(),
                parts.length,
                PARTS_AT_ONCE,
                index -> parts[index] = inColumns(index + 1, schema, print));
        return workflow.gather(schema, List.of(parts));
    }

    private List<String> columnsOf(int number) {
        Part.Parsed parsed = part(number).parsed();
        if (parsed != null) {
            return parsed.schema(node.scheduler(), node.files()).columns();
        }
        try (Intake intake = unparsed(number)) {
            return intake.header(upload);
        }
    }

    private Received inColumns(int number, Schema schema, long print) {
        Part.Parsed parsed = part(number).parsed();
        if (parsed == null) {
            try (Intake intake = unparsed(number)) {
                requireSame(schema, intake.header(upload), number);
                return workflow.receive(intake, schema);
            }
        }
        if (parsed.schemaPrint() == print) {
            return parsed.received();
        }
        Schema own = parsed.schema(node.scheduler(), node.files());
        requireSame(schema, own.columns(), number);
        return reordered(parsed.received(), own, schema, number);
    }

    /** A part of a new table may have come before part 1, with its columns in another order. */
    private Received reordered(Received part, Schema from, Schema to, int number) {
        if (to.match() == KeyKind.Match.CIDR
                && Schema.indexOf(from.key(), to.key().getFirst()) < 0) {
            // Its ranges were made, or ruled out, by another column, and their first addresses may be gone.
            throw ErrorCode.INVALID_CSV
                    .because("Part " + number + " came before part 1, so its ranges were read with "
                            + KeyChoice.describe(from) + " as their key. Send the files again with key="
                            + to.key().getFirst() + ".")
                    .with("part", number);
        }
        int[] places = to.columns().stream()
                .mapToInt(column -> Schema.indexOf(from.columns(), column))
                .toArray();
        Packing packing = new Packing(workflow.checkedTable().hash());
        try (RowFileWriter files = workflow.writer()) {
            for (FileRef file : part.files()) {
                node.workspace().run(Workspace.ROW_FILES, 2L * file.length(), () -> {
                    byte[] packed = node.await(node.files().readOnce(file, Lane.BULK));
                    files.add(node.compute(() -> {
                        RowPacker packer = packing.packer();
                        RowFile.read(file, packed, at -> {
                            while (at.next()) {
                                List<String> row = from.row(new String(at.key(), UTF_8), Cells.decode(at.value()));
                                List<String> moved =
                                        Arrays.stream(places).mapToObj(row::get).toList();
                                packer.add(checkedKey(moved, to, number), Cells.encode(to.cellsOf(moved)));
                            }
                        });
                        return packer.take();
                    }));
                });
            }
            return new Received(files.finish(), part.rows(), part.lines(), part.totals(), null, part.dialect());
        }
    }

    private static byte[] checkedKey(List<String> row, Schema schema, int number) {
        KeyKind kind = schema.kind();
        byte[] key = kind == null
                ? schema.storedKeyOf(row)
                : kind.stored(kind.columns().stream().map(row::get).toList(), Limits.KEY_BYTES);
        if (key == null || key.length == 0 || key.length > Limits.KEY_BYTES) {
            throw ErrorCode.INVALID_CSV
                    .because("Part " + number + ": a key (column " + KeyChoice.describe(schema)
                            + ") is empty, not valid, or over the limit of " + Limits.KEY_BYTES
                            + " bytes. Mend that row, or pass key= if another column is the key.")
                    .with("part", number);
        }
        return key;
    }

    private Intake unparsed(int number) {
        Part part = part(number);
        return new Intake(
                node,
                parser,
                part.body(node.store(), upload.id()),
                upload.options().dialectOfPart(part.encoding()),
                number,
                Limits.UPLOAD_BYTES);
    }

    private Part part(int number) {
        Versioned<Part> saved = records.get(number);
        if (saved == null) {
            throw Upload.overtaken();
        }
        return saved.get();
    }

    private static void requireSame(Schema schema, List<String> header, int part) {
        if (!schema.hasColumns(header)) {
            throw ErrorCode.SCHEMA_MISMATCH
                    .because("Part " + part + " has the columns " + Problem.quote(header) + ", but part 1 has "
                            + Problem.quote(schema.columns()) + ". Give every part the same header.")
                    .with("part", part);
        }
    }
}
