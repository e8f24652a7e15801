package almanac.engine;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.cluster.Call;
import almanac.engine.protocol.Outcome;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Renaming or moving a class must change no byte that a node sends or stores. */
class WireTagsTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("almanac.engine");

    @Test
    void everyCallHasATagOfItsOwn() {
        assertThat(tagsOf(CLASSES.get(Call.class))).contains("ping").doesNotHaveDuplicates();
    }

    @Test
    void everyCaseOfATypeThatTravelsHasATagOfItsOwn() {
        List<JavaClass> types = CLASSES.stream()
                .filter(type -> type.isAnnotatedWith(JsonTypeInfo.class))
                .toList();
        assertThat(types).isNotEmpty().allSatisfy(type -> {
            assertThat(type.getAnnotationOfType(JsonTypeInfo.class).use()).isEqualTo(JsonTypeInfo.Id.NAME);
            assertThat(tagsOf(type)).isNotEmpty().doesNotHaveDuplicates();
        });
    }

    @Test
    void storedOutcomesKeepTheirTags() {
        assertThat(tagsOf(CLASSES.get(Outcome.class))).contains("Committed", "Refused", "Opened", "Ended", "Done");
    }

    private static List<String> tagsOf(JavaClass type) {
        return type.getAllSubclasses().stream()
                .filter(each -> !each.isInterface())
                .map(each -> each.tryGetAnnotationOfType(JsonTypeName.class)
                        .orElseThrow(() -> new AssertionError(each.getName() + " needs a @JsonTypeName"))
                        .value())
                .toList();
    }
}
