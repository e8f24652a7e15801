<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.tallyhook.almanac</groupId><artifactId>almanac</artifactId><version>0.4.0</version></parent>
  <artifactId>almanac-bench</artifactId>

  <dependencies>
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-transport-classes-epoll</artifactId></dependency>
    <!-- The peer of `bench enrich`. -->
    <dependency><groupId>com.netflix.hollow</groupId><artifactId>hollow</artifactId><version>7.14.23</version></dependency>
    <!-- This module is on top of all others, so the test of the layers is here. -->
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-checker</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><scope>test</scope></dependency>
  </dependencies>

  <profiles>
    <!-- Puts the jar and Hollow's beside the command line's, which has the other libraries that it needs. bin/release leaves them out. -->
    <profile>
      <id>dist</id>
      <build>
        <finalName>almanac-bench</finalName>
        <plugins>
          <plugin>
            <artifactId>maven-jar-plugin</artifactId>
            <configuration><outputDirectory>${project.basedir}/../cli/target/lib</outputDirectory></configuration>
          </plugin>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <version>3.11.0</version>
            <executions>
              <execution>
                <phase>package</phase>
                <goals><goal>copy-dependencies</goal></goals>
                <configuration>
                  <includeArtifactIds>hollow</includeArtifactIds>
                  <stripVersion>true</stripVersion>
                  <outputDirectory>${project.basedir}/../cli/target/lib</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
