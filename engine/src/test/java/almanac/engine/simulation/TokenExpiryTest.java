package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.HOUR_MILLIS;
import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.protocol.Edit;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.TokenOrder;
import almanac.engine.tenant.Tokens;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenExpiryTest {
    private static final long SECONDS = 20;

    @Test
    void clocksThatAreSetBackGiveATokenNoMoreTime() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(1, "1"));
            Tokens.Issued token = issue(scene);
            Machine cutOff = scene.cluster.machine("serve-1");
            scene.isolate(cutOff);
            scene.cluster.machines.forEach(machine -> machine.life.wallOffsetMillis -= HOUR_MILLIS);

            scene.outside.sleep(1000 * SECONDS - 1000);
            assertThat(scene.cluster.machines).allMatch(machine -> knows(machine, token));
            scene.outside.sleep(1000);

            assertThat(scene.cluster.machines).noneMatch(machine -> knows(machine, token));
            List<Edit> patch = List.of(Edit.of(Edit.Op.PATCH, "k0", Map.of("a", "2")));
            Scene.assertRefused(
                    ErrorCode.UNAUTHORIZED,
                    () -> scene.call(engine -> Scene.edit(engine, TABLE, new Caller(token.id(), "key"), patch)));
        });
    }

    @Test
    void nodesThatStartWithTheirClocksBehindReviveNoToken() {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            scene.outside.sleep(1000 * SECONDS + 2000);

            scene.cluster.machines.forEach(machine -> restartWithClock(machine, -HOUR_MILLIS));
            scene.outside.sleep(5000);

            assertThat(scene.cluster.machines).noneMatch(machine -> knows(machine, token));
        });
    }

    @Test
    void clocksThatRunAheadForAWhileEndNoTokenForGood() {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            Machine restarted = scene.cluster.machine("build-1");
            scene.cluster.machines.forEach(machine -> machine.life.wallOffsetMillis += HOUR_MILLIS);
            restartWithClock(restarted, HOUR_MILLIS);
            scene.outside.sleep(5000);

            scene.cluster.machines.forEach(machine -> machine.life.wallOffsetMillis -= HOUR_MILLIS);

            assertThat(scene.cluster.machines).allMatch(machine -> machine == restarted || knows(machine, token));
        });
    }

    @Test
    void nodeThatStartedWithItsClockAheadRevokesNothingWhileTheOthersAreSilent() {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            Machine wrong = scene.cluster.machine("build-1");
            scene.network.holdRequests(
                    Scene.starting("Which-expired").and(message -> !message.to().equals(wrong.id)));

            restartWithClock(wrong, HOUR_MILLIS);
            scene.outside.sleep(5000);

            assertThat(scene.cluster.machines).allMatch(machine -> machine == wrong || knows(machine, token));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void committersWhoseClocksAreAheadEndNoReview(boolean startSo) {
        Scene.small(scene -> {
            scene.replace("", Scene.file(1, "1"));
            scene.auditor.stop();
            long review = scene.open(
                            new Caller(issue(scene).id(), "file"),
                            scene.upload(TABLE, "review=true", Scene.file(1, "2")))
                    .finish()
                    .upload();
            Caller approver = new Caller("", "yes");
            List<Machine> committers = scene.cluster.with(Role.COMMIT);
            committers.forEach(machine -> {
                if (startSo) {
                    restartWithClock(machine, HOUR_MILLIS);
                } else {
                    machine.life.wallOffsetMillis += HOUR_MILLIS;
                }
            });

            scene.outside.awaitDone(
                    scene.front.serve(engine -> engine.builder().reviews().approve(TABLE, approver, review)), 3000);
            committers.forEach(machine -> {
                machine.crash();
                machine.start();
            });
            scene.call(engine -> engine.builder().reviews().approve(TABLE, approver, review));

            assertThat(scene.rows()).containsExactly("k0,2");
        });
    }

    private static void restartWithClock(Machine machine, long aheadMillis) {
        machine.crash();
        machine.start();
        machine.life.wallOffsetMillis += aheadMillis;
    }

    private static boolean knows(Machine machine, Tokens.Issued token) {
        return machine.engine.tokens().recognize(token.token()) != null;
    }

    private static Tokens.Issued issue(Scene scene) {
        scene.outside.sleep(1000);
        TokenOrder order = new TokenOrder(TABLE.tenant(), Grant.Access.WRITE, null, null, SECONDS);
        Tokens.Issued token = scene.call(engine -> engine.tokens().issue(Grant.ADMIN, order, "key", "salt"));
        scene.outside.sleep(500);
        return token;
    }
}
