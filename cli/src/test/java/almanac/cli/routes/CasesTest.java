package almanac.cli.routes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CasesTest {
    @Test
    void everyRouteHasACase() {
        assertThat(Operation.ALL)
                .isNotEmpty()
                .filteredOn(operation -> Cases.of(operation).isEmpty())
                .map(Operation::id)
                .as("operations of openapi.json that Cases.java lacks")
                .isEmpty();
    }
}
