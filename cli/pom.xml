<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.tallyhook.almanac</groupId><artifactId>almanac</artifactId><version>0.4.0</version></parent>
  <artifactId>almanac-cli</artifactId>

  <properties>
    <!-- In one process, this keeps the API's tests, whose cluster stays until the end, after those with their own. -->
    <surefire.runOrder>alphabetical</surefire.runOrder>
    <!-- That cluster closes an idle connection after 12 s. A client that keeps one for longer may send on it just then. -->
    <test.jvm.options>-Djdk.httpclient.keepalive.timeout=8</test.jvm.options>
  </properties>
  <dependencies>
    <!-- Its classes are too old for an archive, so every command would open each jar before this one. -->
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-sync</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>de.siegmar</groupId><artifactId>fastcsv</artifactId><scope>test</scope></dependency>
    <dependency><groupId>redis.clients</groupId><artifactId>jedis</artifactId><version>8.0.2</version><scope>test</scope></dependency>
    <dependency><groupId>io.lettuce</groupId><artifactId>lettuce-core</artifactId><version>7.9.0.RELEASE</version><scope>test</scope></dependency>
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-reference</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>

  <profiles>
    <!-- Gathers the program and its libraries in target/lib. bin/almanac turns it on. -->
    <profile>
      <id>dist</id>
      <build>
        <finalName>almanac-cli</finalName>
        <plugins>
          <plugin>
            <artifactId>maven-jar-plugin</artifactId>
            <version>3.5.1</version>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <archive>
                <manifest>
                  <mainClass>almanac.cli.Main</mainClass>
                  <addClasspath>true</addClasspath>
                  <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
                </manifest>
              </archive>
            </configuration>
          </plugin>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <version>3.11.0</version>
            <executions>
              <execution>
                <phase>package</phase>
                <goals><goal>copy-dependencies</goal></goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <outputDirectory>${project.build.directory}/lib</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
