<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.tallyhook.almanac</groupId><artifactId>almanac</artifactId><version>0.4.0</version></parent>
  <artifactId>almanac-client</artifactId>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency><groupId>tools.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-handler</artifactId></dependency>
    <dependency><groupId>com.github.luben</groupId><artifactId>zstd-jni</artifactId><version>1.6.0-1</version></dependency>
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-reference</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <resources>
      <!-- Local tables must fold letter case exactly as the cluster does. -->
      <resource>
        <directory>../format/src/main/resources/almanac/format/cells</directory>
        <includes><include>case-folding.txt</include></includes>
        <targetPath>almanac/client</targetPath>
      </resource>
    </resources>
    <plugins>
      <!-- Applications bring their own Netty and Jackson, so the jar holds private ones. zstd-jni can't be renamed. -->
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.1</version>
        <executions>
          <execution>
            <id>private-libraries</id>
            <phase>package</phase>
            <goals><goal>shade</goal></goals>
            <configuration>
              <dependencyReducedPomLocation>${project.build.directory}/published-pom.xml</dependencyReducedPomLocation>
              <artifactSet><includes><include>io.netty:*</include><include>*.jackson.core:*</include></includes></artifactSet>
              <relocations>
                <relocation><pattern>io.netty</pattern><shadedPattern>almanac.client.shaded.io.netty</shadedPattern></relocation>
                <relocation><pattern>tools.jackson</pattern><shadedPattern>almanac.client.shaded.tools.jackson</shadedPattern></relocation>
                <relocation><pattern>com.fasterxml.jackson</pattern><shadedPattern>almanac.client.shaded.com.fasterxml.jackson</shadedPattern></relocation>
              </relocations>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes>
                    <exclude>module-info.class</exclude>
                    <exclude>META-INF/MANIFEST.MF</exclude>
                    <exclude>META-INF/io.netty.versions.properties</exclude>
                    <exclude>META-INF/native-image/**</exclude>
                    <exclude>META-INF/services/**</exclude>
                    <exclude>META-INF/versions/**</exclude>
                  </excludes>
                </filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer"><resource>META-INF/NOTICE</resource></transformer>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                  <manifestEntries><Automatic-Module-Name>almanac.client</Automatic-Module-Name></manifestEntries>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The command line has the same Netty and Jackson, and starts sooner with one of each. -->
    <profile>
      <id>dist</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <executions><execution><id>private-libraries</id><phase>none</phase></execution></executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
