package almanac.engine.access;

import almanac.engine.ErrorCode;
import almanac.engine.Node;
import almanac.engine.Page;
import almanac.engine.Problem;
import almanac.engine.TableName;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Versioned;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes and lists tenants. Tasks only, unless a method says otherwise. */
public final class Tenants {
    record Tenant(long createdMillis) {
        static final Family<Tenant> FAMILY = Family.of("tenant/", Tenant.class);
    }

    private final Node node;

    public Tenants(Node node) {
        this.node = node;
    }

    public void create(String tenant) {
        TableName.check("tenant", tenant);
        node.catalog().update(transaction -> {
            Versioned<Tenant> record = node.catalog().read(Tenant.FAMILY, tenant);
            if (record.value() == null) {
                transaction.replace(record, new Tenant(node.scheduler().wallMillis()));
            }
        });
    }

    public Page<String> list(@Nullable String cursor, int limit) {
        node.catalog().sync();
        Stream<String> names = node.catalog().stream(Tenant.FAMILY, "", cursor == null ? "" : cursor)
                .map(Versioned::name);
        return Page.of(names, limit, name -> name);
    }

    /** Whether the mirror has the tenant; any thread. */
    public boolean isKnown(String tenant) {
        return node.catalog().has(Tenant.FAMILY.key(tenant));
    }

    public void require(String tenant) {
        if (node.catalog().get(Tenant.FAMILY, tenant) == null) {
            node.catalog().sync();
            if (node.catalog().get(Tenant.FAMILY, tenant) == null) {
                throw ErrorCode.TENANT_NOT_FOUND.because(
                        "There is no tenant " + Problem.quote(tenant) + ". Make it first.");
            }
        }
    }
}
