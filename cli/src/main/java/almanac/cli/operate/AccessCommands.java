package almanac.cli.operate;

import almanac.cli.terminal.ClientCommand;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Listing;
import almanac.cli.terminal.Text;
import almanac.client.Almanac;
import almanac.client.JsonTree;
import almanac.client.Token;
import almanac.client.TokenOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Tenants and their tokens. */
public final class AccessCommands {
    private AccessCommands() {}

    private static String unconfirmed(JsonTree reply) {
        List<String> nodes = reply.path("unconfirmed_nodes")
                .valueStream()
                .map(JsonTree::asString)
                .toList();
        return nodes.isEmpty()
                ? ""
                : "\nThese nodes did not confirm it, and may go on answering lookups as before: "
                        + String.join(", ", nodes) + ".\nRun this again to see whether they have heard, or stop them.";
    }

    @Command(
            name = "tenant",
            description = "Make or delete a tenant, or see and change its limits.",
            subcommands = {CreateTenant.class, DeleteTenant.class, LimitsCommand.class},
            footer = {"  almanac tenant create acme", "  almanac tenant limits acme"})
    public static final class Tenants {}

    @Command(
            name = "token",
            description = "Make, list, revoke or resume access tokens.",
            subcommands = {CreateToken.class, ListTokens.class, RevokeToken.class, ResumeTokens.class},
            footer = {"  almanac token create acme --access write", "  almanac token revoke ID acme"})
    public static final class Tokens {}

    @Command(name = "create", description = "Make a tenant, unless it exists.", footer = "  almanac tenant create acme")
    static final class CreateTenant extends ClientCommand {
        @Parameters(paramLabel = "TENANT", description = "The tenant's name.")
        String tenant = "";

        @Option(
                names = "--reuse-name",
                description =
                        "Take a lately deleted tenant's name. A late retry of a write to that one may be saved again.")
        boolean reuseName;

        @Override
        protected Exit run(Almanac almanac) {
            output.result(
                    reuseName ? almanac.createTenantReusingName(tenant) : almanac.createTenant(tenant),
                    () -> "Tenant " + tenant + " is ready.");
            return Exit.OK;
        }
    }

    @Command(
            name = "delete",
            description = {
                "Delete a tenant, with its tokens, tables and history.",
                "Nothing brings it back but a backup. Its bytes leave every node within an hour."
            },
            footer = "  almanac tenant delete acme --yes")
    static final class DeleteTenant extends ClientCommand {
        @Parameters(paramLabel = "TENANT", description = "The tenant's name.")
        String tenant = "";

        @Option(names = "--yes", required = true, description = "Confirm that all its data may go.")
        boolean confirmed;

        @Override
        protected Exit run(Almanac almanac) {
            JsonTree reply = almanac.deleteTenant(tenant);
            output.result(reply, () -> "Deleted the tenant " + tenant + "." + unconfirmed(reply));
            return Exit.OK;
        }
    }

    /** Whose token it is. */
    static final class Scope {
        @Parameters(arity = "0..1", paramLabel = "TENANT", description = "The token's tenant.")
        @Nullable
        String tenant;

        @Option(names = "--all-tenants", description = "A token that reads every tenant, for enrichment.")
        boolean all;

        /** Null for all tenants. */
        @Nullable
        String tenant() {
            if (all == (tenant != null)) {
                throw new Failure(Exit.USAGE, "name a tenant or give --all-tenants, and not both");
            }
            return tenant;
        }
    }

    @Command(
            name = "create",
            description = {"Make a token.", "Prints only the token, which is never shown again."},
            footer = {
                "  export ALMANAC_TOKEN=$(almanac token create acme --access write --name 'nightly job')",
                "  almanac token create acme --access edit --tables prices,hosts --expires-in 86400",
                "  almanac token create --all-tenants"
            })
    static final class CreateToken extends ClientCommand {
        @Mixin
        Scope scope = new Scope();

        @Option(
                names = "--access",
                paramLabel = "read|edit|write|manage|metrics",
                description = "What it may do. Default: read.")
        Token.Access access = Token.Access.READ;

        @Option(names = "--name", paramLabel = "NAME", description = "What listings and the history call it.")
        @Nullable
        String name;

        @Option(names = "--tables", split = ",", paramLabel = "TABLE", description = "It is only for these tables.")
        @Nullable
        List<String> tables;

        @Option(names = "--expires-in", paramLabel = "SECONDS", description = "After so long it is as if revoked.")
        @Nullable
        Long seconds;

        @Override
        protected Exit run(Almanac almanac) {
            String tenant = access == Token.Access.METRICS ? scope.tenant : scope.tenant();
            if (tenant == null && access != Token.Access.READ && access != Token.Access.METRICS) {
                throw new Failure(Exit.USAGE, "a token for all tenants can only read");
            }
            TokenOptions options = TokenOptions.of(access)
                    .withName(name)
                    .withTables(tables)
                    .withLifetime(seconds == null ? null : Duration.ofSeconds(seconds));
            Token token = tenant == null ? almanac.createClusterToken(options) : almanac.createToken(tenant, options);
            output.result(token.json(), token::secret);
            output.remark("Keep it now: it is not shown again. To revoke it: almanac token revoke " + token.id() + " "
                    + (tenant == null ? "--all-tenants" : tenant));
            return Exit.OK;
        }
    }

    @Command(
            name = "list",
            description = "List the tokens that are neither revoked nor expired.",
            footer = {"  almanac token list", "  almanac token list acme"})
    static final class ListTokens extends ClientCommand {
        @Parameters(arity = "0..1", paramLabel = "TENANT", description = "Only this tenant's.")
        @Nullable
        String tenant;

        @Mixin
        Listing listing = new Listing();

        @Override
        protected Exit run(Almanac almanac) {
            String only = tenant;
            return listing.print(
                    output,
                    "tokens",
                    paging -> only == null ? almanac.allTokens(paging) : almanac.tokens(only, paging));
        }
    }

    @Command(
            name = "resume",
            description = {
                "Let the tokens that a recovery or a forced start suspended work again.",
                "First revoke again those whose revocation may be lost."
            },
            footer = {"  almanac token resume", "  almanac token resume ID"})
    static final class ResumeTokens extends ClientCommand {
        @Parameters(paramLabel = "ID", description = "Only these. Default: all.")
        List<String> ids = List.of();

        @Override
        protected Exit run(Almanac almanac) {
            int resumed = ids.isEmpty() ? almanac.resumeTokens() : almanac.resumeTokens(ids);
            output.result(Map.of("resumed", resumed), () -> "Resumed " + Text.count(resumed, "token") + ".");
            return Exit.OK;
        }
    }

    @Command(
            name = "revoke",
            description = "Revoke a token, and those that it made.",
            footer = {"  almanac token revoke ID acme", "  almanac token revoke ID acme --keep-issued"})
    static final class RevokeToken extends ClientCommand {
        @Parameters(index = "0", paramLabel = "ID", description = "The token's id.")
        String id = "";

        @Mixin
        Scope scope = new Scope();

        @Option(names = "--keep-issued", description = "The tokens that this manage token made stay valid.")
        boolean keepIssued;

        @Override
        protected Exit run(Almanac almanac) {
            String tenant = scope.tenant();
            JsonTree reply = tenant == null
                    ? almanac.revokeReadAllToken(id)
                    : keepIssued ? almanac.revokeTokenKeepingIssued(tenant, id) : almanac.revokeToken(tenant, id);
            output.result(reply, () -> "Revoked token " + id + "." + unconfirmed(reply));
            return Exit.OK;
        }
    }
}
